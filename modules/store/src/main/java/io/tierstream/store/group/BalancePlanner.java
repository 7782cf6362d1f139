package io.tierstream.store.group;

import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/** Chooses members for weighted segments. An instance holds the loads for one decision, and needs at least one member. */
final class BalancePlanner {
    /** Moves start when two members differ by this share of the mean load, so that noise causes none. */
    private static final double START_IMBALANCE = 0.3;

    private static final double TARGET_IMBALANCE = 0.1;
    /** A moved segment weighs at most this share of the difference between its members; at 1 it would only swap them. */
    private static final double MAX_MOVED_SHARE = 0.7;

    private static final Comparator<WeightedSegment> BY_WEIGHT =
            Comparator.comparingDouble(WeightedSegment::weight).thenComparingLong(WeightedSegment::segmentId);
    private static final Comparator<Member> BY_LOAD = Comparator.comparingDouble(member -> member.load);

    private final Map<Long, Member> members = new LinkedHashMap<>();

    record WeightedSegment(long segmentId, double weight) {}

    record Move(long segmentId, long targetMemberId) {}

    private static final class Member {
        final long memberId;
        final NavigableSet<WeightedSegment> movableSegments = new TreeSet<>(BY_WEIGHT);
        double load;

        Member(long memberId) {
            this.memberId = memberId;
        }
    }

    BalancePlanner(Collection<Long> memberIds) {
        memberIds.forEach(memberId -> members.put(memberId, new Member(memberId)));
    }

    /** Adds a segment to the load of one of the members. */
    void addSegment(long memberId, WeightedSegment segment, boolean movable) {
        Member member = Objects.requireNonNull(members.get(memberId));
        member.load += segment.weight();
        if (movable) {
            member.movableSegments.add(segment);
        }
    }

    /** Gives each segment, heaviest first, to the least loaded member. */
    List<Move> planPlacements(List<WeightedSegment> segments) {
        List<Move> placements = new ArrayList<>();
        for (WeightedSegment segment :
                segments.stream().sorted(BY_WEIGHT.reversed()).toList()) {
            Member target = Collections.min(members.values(), BY_LOAD);
            target.load += segment.weight();
            placements.add(new Move(segment.segmentId(), target.memberId));
        }
        return placements;
    }

    /** Moves segments from the most to the least loaded member, each at most once, while that improves the balance. */
    List<Move> planMoves() {
        double meanLoad =
                members.values().stream().mapToDouble(member -> member.load).sum() / members.size();
        List<Member> sources = new ArrayList<>(members.values());
        List<Move> moves = new ArrayList<>();
        while (!sources.isEmpty()) {
            Member source = Collections.max(sources, BY_LOAD);
            Member target = Collections.min(members.values(), BY_LOAD);
            double difference = source.load - target.load;
            if (difference <= meanLoad * (moves.isEmpty() ? START_IMBALANCE : TARGET_IMBALANCE)) {
                break;
            }
            WeightedSegment segment = selectSegment(source.movableSegments, difference);
            if (segment == null) {
                sources.remove(source);
            } else {
                source.movableSegments.remove(segment);
                source.load -= segment.weight();
                target.load += segment.weight();
                moves.add(new Move(segment.segmentId(), target.memberId));
            }
        }
        return moves;
    }

    /** Prefers the heaviest segment that does not reverse the difference. */
    private static @Nullable WeightedSegment selectSegment(NavigableSet<WeightedSegment> segments, double difference) {
        WeightedSegment segment = segments.floor(new WeightedSegment(Long.MAX_VALUE, difference / 2));
        if (segment != null || segments.isEmpty()) {
            return segment;
        }
        return segments.first().weight() <= difference * MAX_MOVED_SHARE ? segments.first() : null;
    }
}
