package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.TableMessage.GetTable;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.message.TableMessage.TableUpdated;
import io.tierstream.protocol.message.TableMessage.UpdateTable;
import io.tierstream.protocol.model.Bytes;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One owner's tables cannot take the space of other owners, nor its new tables that of its existing ones. */
class TableLimitsTest extends StoreFixture {
    private static final int VALUE_BYTES = 1_000_000;

    @Test
    void refusesNewTablesOfAFullOwnerAndServesTheOthers() {
        for (int index = 0; index < 25; index++) {
            assertThat(putValue("alice/" + index, "a", VALUE_BYTES)).isInstanceOf(TableUpdated.class);
        }
        startNextEpoch();
        assertThat(putValue("alice/new", "a", VALUE_BYTES).toString())
                .contains("EVENT_TOO_LARGE", "owner='alice'", "limit of " + (24 << 20));
        assertThat(putValue("alice/0", "b", 4 * VALUE_BYTES)).isInstanceOf(TableUpdated.class);
        assertThat(putValue("alice/1", "b", VALUE_BYTES).toString()).contains("limit of " + (28 << 20));
        assertThat(putValue("bob/new", "a", VALUE_BYTES)).isInstanceOf(TableUpdated.class);
        assertThat(putValue("alice/1", "a", VALUE_BYTES + 1)).isInstanceOf(TableUpdated.class);
    }

    @Test
    void refusesATableBeyondItsOwnLimit() {
        assertThat(putValue("alice/0", "a", 8 * VALUE_BYTES)).isInstanceOf(TableUpdated.class);
        assertThat(putValue("alice/0", "b", VALUE_BYTES).toString())
                .contains("table='alice/0'", "limit of " + (8 << 20));
    }

    private Message putValue(String name, String key, int valueBytes) {
        TestConnection connection = connect();
        var table = (Table) connection.sendRequest(new GetTable(name));
        return connection.sendRequest(new UpdateTable(
                name,
                table.version(),
                Duration.ofDays(1).toMillis(),
                List.of(new TableEntry(key, Bytes.wrap(new byte[valueBytes])))));
    }
}
