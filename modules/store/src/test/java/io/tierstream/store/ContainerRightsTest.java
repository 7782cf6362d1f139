package io.tierstream.store;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.tierstream.protocol.codec.PackedValue;
import io.tierstream.protocol.event.AppendBatch;
import io.tierstream.protocol.event.EventRecord;
import io.tierstream.protocol.message.AppendMessage.Append;
import io.tierstream.protocol.message.AppendMessage.SetDictionary;
import io.tierstream.protocol.message.Message;
import io.tierstream.protocol.message.Message.Failure;
import io.tierstream.protocol.message.Message.Request;
import io.tierstream.protocol.message.SegmentMessage.CreateSegments;
import io.tierstream.protocol.message.TableMessage;
import io.tierstream.protocol.message.TableMessage.FindTables;
import io.tierstream.protocol.message.TableMessage.FoundTables;
import io.tierstream.protocol.message.TableMessage.GetTable;
import io.tierstream.protocol.message.TableMessage.ScanTables;
import io.tierstream.protocol.message.TableMessage.Table;
import io.tierstream.protocol.message.TableMessage.TableEntry;
import io.tierstream.protocol.message.TableMessage.TableUpdated;
import io.tierstream.protocol.message.TableMessage.UpdateTable;
import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.model.ErrorCode;
import io.tierstream.protocol.model.KeyRange;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Right;
import io.tierstream.protocol.model.SegmentInfo;
import io.tierstream.protocol.model.StreamConfig;
import io.tierstream.protocol.model.StreamInfo;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenTable;
import io.tierstream.protocol.runtime.Service;
import io.tierstream.protocol.runtime.ServiceRegistry;
import io.tierstream.protocol.security.TokenLoop;
import io.tierstream.protocolserver.security.AccessControl;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Tokens of one principal, which reach the container through an access guard under a second service id. */
class ContainerRightsTest extends StoreFixture {
    private static final Token FLEET_WRITER = new Token(1, "1".repeat(64));
    private static final Token FLEET_READER = new Token(2, "2".repeat(64));
    private static final Token OTHER_WRITER = new Token(3, "3".repeat(64));
    private static final Token OTHER_READER = new Token(4, "4".repeat(64));
    private static final Bytes VALUE = Bytes.ofUtf8("0123456789".repeat(40));
    private static final Service GUARDED_SERVICE = Service.ofContainer(1);
    private static final String GROUP_TABLE = "kafka-group/billing";

    @Override
    ServiceRegistry getServiceRegistry() {
        TokenTable table = TokenTable.INITIAL;
        for (Token token : List.of(FLEET_WRITER, FLEET_READER, OTHER_WRITER, OTHER_READER)) {
            var permission = new Permission(
                    token.tokenId() % 2 == 1 ? Right.APPEND : Right.READ, token.tokenId() <= 2 ? "fleet" : "other");
            table = table.addToken("shop", List.of(permission), Token.hashSecret(token.secret()));
        }
        var access = new AccessControl(Bytes.EMPTY, VALUE, () -> 0);
        access.setTokenTable(table);
        access.setLeaseEnd(1);
        ServiceRegistry guarded = access.guardRegistry(node.getServiceRegistry());
        return (service, loop, acceptor) -> {
            var direct = node.getServiceRegistry().register(service, loop, acceptor);
            if (service.equals(Service.ofContainer(0))) {
                guarded.register(GUARDED_SERVICE, loop, acceptor);
            }
            return direct;
        };
    }

    @Test
    void refusesABatchWhoseForeignSegmentIsCreatedAfterItsFirstAttempt() {
        node.setMaxWorkerDelayNanos(Duration.ofMillis(20).toNanos());
        TestConnection controller = connect();
        TestConnection writer = connect(OTHER_WRITER).openWriter(SESSION);
        writer.send(new SetDictionary(0, VALUE));
        for (long id = 10; id < 30; id++) {
            var stream = new StreamInfo(id, "fleet" + id, StreamConfig.DEFAULT, 0);
            writer.send(new Append(encodePackedBatch(id)), Duration.ofMillis(5));
            controller.send(new Request(
                    id, new CreateSegments(stream, List.of(new SegmentInfo(id, KeyRange.ALL, 0)), true)));

            assertThat(connect().subscribe(id, 0, UNLIMITED_CREDIT).getEvents()).isEmpty();
        }
        writer.send(new Append(encodePackedBatch(10)));

        assertThat(writer.getRefusals())
                .hasSize(20)
                .allMatch(refusal -> refusal.failure().code() == ErrorCode.SEGMENT_NOT_READY);
        assertThat(writer.received.getMessages(Failure.class))
                .extracting(Failure::code)
                .containsExactly(ErrorCode.PERMISSION_DENIED);
        assertThat(readEvents(10)).isEmpty();
    }

    @Test
    void allowsAnOffsetOnlyToReadersOfItsTopic() {
        var offset = new TableEntry("fleet/0", VALUE);
        var update = new UpdateTable(GROUP_TABLE, 0, 60_000, List.of(offset));
        var search = new FindTables("kafka-group/", false, "", "group", 1);
        for (Token token : List.of(FLEET_WRITER, OTHER_READER)) {
            assertDenied(token, update);
            assertDenied(token, new ScanTables("kafka-group/", offset.key()));
        }
        assertThat(connect(FLEET_READER).sendRequest(update)).isInstanceOf(TableUpdated.class);

        assertDenied(FLEET_WRITER, new GetTable(GROUP_TABLE));
        assertDenied(FLEET_WRITER, search);
        assertDenied(FLEET_WRITER, new FindTables("kafka-", false, "", "group", 1));
        var hidden = new TableEntry(offset.key(), null);
        assertThat(((Table) connect(FLEET_READER).sendRequest(new GetTable(GROUP_TABLE))).entries())
                .containsExactly(offset);
        assertThat(((Table) connect(OTHER_READER).sendRequest(new GetTable(GROUP_TABLE))).entries())
                .containsExactly(hidden);
        assertThat(((FoundTables) connect(OTHER_READER).sendRequest(search))
                        .tables()
                        .getFirst()
                        .entries())
                .containsExactly(hidden);
    }

    @Test
    void allowsTheProgressOfAProducerOnlyToWritersOfItsStream() {
        var update = new UpdateTable("kafka-producer/1/7/0", 0, 60_000, List.of(new TableEntry("progress", VALUE)));
        assertDenied(FLEET_READER, update);
        assertDenied(OTHER_WRITER, update);
        assertThat(connect(FLEET_WRITER).sendRequest(update)).isInstanceOf(TableUpdated.class);
    }

    @Test
    void allowsEveryWriterToReadTheProbeTableButNotToChangeIt() {
        var probe = new GetTable(TableMessage.PROBE_TABLE_NAME);
        assertThat(connect(OTHER_WRITER).sendRequest(probe)).isInstanceOf(Table.class);
        assertDenied(FLEET_READER, probe);
        assertDenied(FLEET_WRITER, new UpdateTable(probe.name(), 0, 60_000, List.of(new TableEntry("key", VALUE))));
    }

    private TestConnection connect(Token token) {
        var loop = new TokenLoop(world.startProcess("client" + world.getNanos()).createEventLoop(), token);
        return new TestConnection(world, loop, node.getAddress(), GUARDED_SERVICE);
    }

    private void assertDenied(Token token, Message request) {
        assertThat(connect(token).sendRequest(request))
                .isInstanceOfSatisfying(
                        Failure.class, failure -> assertThat(failure.code()).isEqualTo(ErrorCode.PERMISSION_DENIED));
    }

    private static ByteBuf encodePackedBatch(long segmentId) {
        byte[] record = EventRecord.encode(
                new byte[1], PackedValue.packValue(VALUE, VALUE.getArray()), EventRecord.NO_EVENT_TIME, List.of());
        EventRecord.markValuePacked(record);
        ByteBuf batch = Unpooled.buffer();
        AppendBatch.writeHeader(batch, segmentId, 0, 1, 0, 0, 1, record.length);
        return batch.writeLong(0).writeBytes(record);
    }
}
