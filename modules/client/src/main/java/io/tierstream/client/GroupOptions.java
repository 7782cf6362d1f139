package io.tierstream.client;

import io.tierstream.protocol.model.Limits;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/**
 * The settings of a {@link GroupReader}. Start from {@link #DEFAULT}.
 *
 * @param start where the group starts if it does not exist yet
 * @param memberName a label for this member in descriptions of the group. A process that restarts under the same name
 *     replaces its earlier member sooner.
 * @param follow if false, the reader ends once the group has committed everything up to the tail as of this member's join;
 *     until then it may also return newer events
 * @param manualCommit whether only {@link GroupReader#commit} counts events as processed. Splits and moves then wait for it,
 *     so the application must also commit after an empty poll.
 * @param sessionTimeout the silence after which the member's segments go to other members
 * @param processingTimeout how long the application may leave events waiting or uncommitted without a poll or a commit; the
 *     member then lets its session expire
 * @param bufferBytes the approximate limit on events that are requested or received, but not yet polled
 * @param selection see {@link #withSelection}
 * @param maxPollEventCount the limit on the events that one poll returns
 * @param listener is told of assigned and revoked key ranges, or null
 */
public record GroupOptions(
        GroupStart start,
        String memberName,
        boolean follow,
        boolean manualCommit,
        Duration sessionTimeout,
        Duration processingTimeout,
        long bufferBytes,
        ReaderOptions selection,
        int maxPollEventCount,
        @Nullable AssignmentListener listener) {
    public static final GroupOptions DEFAULT = new GroupOptions(
            GroupStart.Boundary.START,
            "",
            true,
            false,
            Limits.DEFAULT_SESSION_TIMEOUT,
            Duration.ofMinutes(5),
            128 << 20,
            ReaderOptions.DEFAULT,
            Integer.MAX_VALUE,
            null);

    public GroupOptions {
        OptionChecks.checkRange("memberName length", memberName.length(), 0, Limits.MAX_GROUP_NAME_LENGTH);
        OptionChecks.checkTimeout(
                "sessionTimeout", sessionTimeout, Limits.MIN_SESSION_TIMEOUT, Limits.MAX_SESSION_TIMEOUT);
        OptionChecks.checkTimeout("processingTimeout", processingTimeout, Duration.ofMillis(1));
        OptionChecks.checkRange("bufferBytes", bufferBytes, 1, 1L << 40);
        OptionChecks.checkRange("maxPollEventCount", maxPollEventCount, 1, Integer.MAX_VALUE);
        if (selection.fromTail() || selection.fromTime() != null || selection.fromCut() != null) {
            throw OptionChecks.createError("selection must not set fromTail, fromTime or fromCut; set start instead");
        }
        if (follow && selection.toTime() != null) {
            throw OptionChecks.createError("follow=true excludes toTime=%s in a group".formatted(selection.toTime()));
        }
    }

    public GroupOptions withStart(GroupStart newStart) {
        return new GroupOptions(
                newStart,
                memberName,
                follow,
                manualCommit,
                sessionTimeout,
                processingTimeout,
                bufferBytes,
                selection,
                maxPollEventCount,
                listener);
    }

    public GroupOptions withMemberName(String name) {
        return new GroupOptions(
                start,
                name,
                follow,
                manualCommit,
                sessionTimeout,
                processingTimeout,
                bufferBytes,
                selection,
                maxPollEventCount,
                listener);
    }

    public GroupOptions withFollow(boolean enabled) {
        return new GroupOptions(
                start,
                memberName,
                enabled,
                manualCommit,
                sessionTimeout,
                processingTimeout,
                bufferBytes,
                selection,
                maxPollEventCount,
                listener);
    }

    public GroupOptions withManualCommit(boolean enabled) {
        return new GroupOptions(
                start,
                memberName,
                follow,
                enabled,
                sessionTimeout,
                processingTimeout,
                bufferBytes,
                selection,
                maxPollEventCount,
                listener);
    }

    public GroupOptions withSessionTimeout(Duration timeout) {
        return new GroupOptions(
                start,
                memberName,
                follow,
                manualCommit,
                timeout,
                processingTimeout,
                bufferBytes,
                selection,
                maxPollEventCount,
                listener);
    }

    public GroupOptions withProcessingTimeout(Duration timeout) {
        return new GroupOptions(
                start,
                memberName,
                follow,
                manualCommit,
                sessionTimeout,
                timeout,
                bufferBytes,
                selection,
                maxPollEventCount,
                listener);
    }

    public GroupOptions withBufferBytes(long byteCount) {
        return new GroupOptions(
                start,
                memberName,
                follow,
                manualCommit,
                sessionTimeout,
                processingTimeout,
                byteCount,
                selection,
                maxPollEventCount,
                listener);
    }

    /**
     * Applies the keys, event times, end time and speed of {@code newSelection}. Other keys and event times count as processed
     * for the whole group, so the group refuses a member whose filter differs from that of its first. An end time needs {@code follow=false}, and leaves later events unread.
     * Each member is paced from its own oldest event.
     */
    public GroupOptions withSelection(ReaderOptions newSelection) {
        return new GroupOptions(
                start,
                memberName,
                follow,
                manualCommit,
                sessionTimeout,
                processingTimeout,
                bufferBytes,
                newSelection,
                maxPollEventCount,
                listener);
    }

    public GroupOptions withMaxPollEventCount(int eventCount) {
        return new GroupOptions(
                start,
                memberName,
                follow,
                manualCommit,
                sessionTimeout,
                processingTimeout,
                bufferBytes,
                selection,
                eventCount,
                listener);
    }

    public GroupOptions withListener(AssignmentListener newListener) {
        return new GroupOptions(
                start,
                memberName,
                follow,
                manualCommit,
                sessionTimeout,
                processingTimeout,
                bufferBytes,
                selection,
                maxPollEventCount,
                newListener);
    }
}
