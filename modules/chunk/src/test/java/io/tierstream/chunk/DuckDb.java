package io.tierstream.chunk;

import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.Properties;

/** A database in memory that downloads no extension. */
final class DuckDb implements AutoCloseable {
    private final Connection connection;

    DuckDb() throws SQLException {
        var properties = new Properties();
        properties.setProperty("autoinstall_known_extensions", "false");
        properties.setProperty("autoload_known_extensions", "false");
        properties.setProperty("threads", "2");
        connection = DriverManager.getConnection("jdbc:duckdb:", properties);
    }

    Statement createStatement() throws SQLException {
        return connection.createStatement();
    }

    /** Returns the first column of the result. */
    List<String> queryStrings(String query) throws SQLException {
        List<String> strings = new ArrayList<>();
        try (Statement statement = createStatement();
                ResultSet result = statement.executeQuery(query)) {
            while (result.next()) {
                strings.add(result.getString(1));
            }
        }
        return strings;
    }

    @Override
    public void close() throws SQLException {
        connection.close();
    }
}
