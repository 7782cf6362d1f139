package io.tierstream.simulation.history;

/** One event in a {@link History}. Resending it with the same caller sequence continues the same operation. */
public final class AppendOperation {
    final int eventId;
    final String writerName;
    final int sessionIndex;
    final long startTick;
    long acknowledgedTick = History.NEVER;
    long firstReadTick = History.NEVER;
    private final History history;
    private final EventContent content;

    AppendOperation(History history, int eventId, EventContent content, String writerName, int sessionIndex) {
        this.history = history;
        this.eventId = eventId;
        this.content = content;
        this.writerName = writerName;
        this.sessionIndex = sessionIndex;
        this.startTick = history.advanceTick();
    }

    public EventContent getContent() {
        return content;
    }

    public void recordAcknowledgement() {
        acknowledgedTick = Math.min(acknowledgedTick, history.advanceTick());
    }

    public boolean isAcknowledged() {
        return acknowledgedTick != History.NEVER;
    }

    /** Returns when a client first learned that the event is committed, by an acknowledgement or by reading it. */
    long getConfirmedTick() {
        return Math.min(acknowledgedTick, firstReadTick);
    }

    @Override
    public String toString() {
        return "event %d (key=%s, writer=%s, session=%d, acknowledged=%b)"
                .formatted(eventId, content.getOrderingKey(), writerName, sessionIndex, isAcknowledged());
    }
}
