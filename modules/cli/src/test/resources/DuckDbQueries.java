import java.sql.DriverManager;
import java.sql.SQLException;

/** Executes the script in the first argument, and prints the first column of the first row of each further query. */
public class DuckDbQueries {
    public static void main(String[] arguments) throws SQLException {
        try (var connection = DriverManager.getConnection("jdbc:duckdb:");
                var statement = connection.createStatement()) {
            statement.execute("SET autoinstall_known_extensions = false; SET autoload_known_extensions = false");
            statement.execute(arguments[0]);
            for (int index = 1; index < arguments.length; index++) {
                try (var rows = statement.executeQuery(arguments[index])) {
                    rows.next();
                    System.out.println(rows.getString(1));
                }
            }
        }
    }
}
