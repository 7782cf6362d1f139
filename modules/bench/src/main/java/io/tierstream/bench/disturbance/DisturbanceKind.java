package io.tierstream.bench.disturbance;

import io.tierstream.protocol.schema.TypeId;
import java.util.Locale;

/** The phases of the interference scenario, in their order. Those that need small slices precede their compaction. */
public enum DisturbanceKind {
    @TypeId(0)
    COLD_READERS,
    @TypeId(1)
    FILTERED_GROUPS,
    @TypeId(8)
    PACED_GROUPS,
    @TypeId(2)
    CALM,
    @TypeId(3)
    SPLIT_BURST,
    @TypeId(4)
    LAGGING_READERS,
    @TypeId(5)
    LARGE_EVENTS,
    @TypeId(6)
    SHORT_LIVED,
    @TypeId(7)
    RECONNECTS,
    @TypeId(9)
    BACKLOGS,
    @TypeId(10)
    KEY_FLOOD;

    public String getLabel() {
        return name().toLowerCase(Locale.ROOT);
    }

    public Disturbance createDisturbance(DisturbanceContext context) throws InterruptedException {
        return switch (this) {
            case COLD_READERS -> new ColdReaders(context);
            case FILTERED_GROUPS -> new FilteredGroups(context);
            case PACED_GROUPS -> new PacedGroups(context);
            case CALM ->
                () -> {
                    Thread.sleep(context.getRemainingTime());
                    return "none";
                };
            case SPLIT_BURST -> new SplitBurst(context);
            case LAGGING_READERS -> new LaggingReaders(context);
            case LARGE_EVENTS -> new LargeEvents(context);
            case SHORT_LIVED -> new ShortLivedStreams(context);
            case RECONNECTS -> new MassReconnects(context);
            case BACKLOGS -> new BackloggedWriters(context);
            case KEY_FLOOD -> new KeyFlood(context);
        };
    }
}
