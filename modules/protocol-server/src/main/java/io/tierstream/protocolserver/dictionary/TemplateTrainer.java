package io.tierstream.protocolserver.dictionary;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.tierstream.protocol.model.Bytes;
import io.tierstream.protocol.template.Edge;
import io.tierstream.protocol.template.Templates;
import io.tierstream.protocol.template.Transition;
import io.tierstream.protocolserver.dictionary.JsonScalars.Division;
import io.tierstream.protocolserver.dictionary.JsonScalars.Scalar;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/**
 * Learns {@link Templates} from JSON values. Their paths rejoin after each scalar, so optional members and arrays of any length
 * need no template for each combination. The result depends only on the samples.
 */
public final class TemplateTrainer {
    private static final String START_STATE = "";

    /** An array that always has the same length, up to this one, gets a state for each element, and so needs no choices. */
    private static final int MAX_UNROLLED_LENGTH = 16;

    /** The stored size of the magic number and the two counts. */
    private static final int FIXED_BYTES = 8;

    /** The stored size of an edge, if it is the only one of its state. */
    private static final int EDGE_BYTES = 5;

    private final int maxBytes;
    private final Map<String, PathStatistics> statisticsByPath = new HashMap<>();
    private final Map<Step, Integer> stepCounts = new LinkedHashMap<>();
    private final Set<String> constants = new HashSet<>();
    private int byteCount = FIXED_BYTES;

    /** An edge between named states. */
    private record Step(String source, String constant, Edge.Kind kind, Rank rank, String target) {}

    /** The order in which the edges of a state are tried: the shortest encoding first. */
    private enum Rank {
        EXACT,
        PATTERN,
        TEXT
    }

    private TemplateTrainer(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Returns stored templates of at most {@code maxBytes} for the most frequent structures, or null if no sample is JSON. */
    public static @Nullable Bytes trainTemplates(List<byte[]> samples, int maxBytes) {
        var trainer = new TemplateTrainer(maxBytes);
        Map<List<String>, List<Division>> groups = new LinkedHashMap<>();
        for (Division division : divideSamples(samples)) {
            List<String> structure = new ArrayList<>();
            for (Scalar scalar : division.scalars()) {
                structure.add(scalar.prefix());
                if (scalar.quoted()) {
                    trainer.getStatistics(scalar).addString(scalar.content());
                }
            }
            groups.computeIfAbsent(structure, key -> new ArrayList<>()).add(division);
        }
        groups.values().stream()
                .sorted(Comparator.comparingInt(group -> -group.size()))
                .forEachOrdered(group -> group.forEach(division -> trainer.admitSteps(trainer.createSteps(division))));
        return trainer.stepCounts.isEmpty() ? null : Templates.serialize(trainer.createStates());
    }

    private static List<Division> divideSamples(List<byte[]> samples) {
        Map<String, Integer> fixedLengths = new HashMap<>();
        for (byte[] sample : samples) {
            JsonScalars.divideValue(
                    sample,
                    path -> false,
                    (path, length) -> fixedLengths.merge(
                            path, length, (earlier, later) -> earlier.equals(later) ? earlier : Integer.MAX_VALUE));
        }
        return samples.stream()
                .map(sample -> JsonScalars.divideValue(
                        sample,
                        path -> fixedLengths.getOrDefault(path, 0) <= MAX_UNROLLED_LENGTH,
                        (path, length) -> {}))
                .filter(Objects::nonNull)
                .toList();
    }

    private PathStatistics getStatistics(Scalar scalar) {
        return statisticsByPath.computeIfAbsent(scalar.path(), path -> new PathStatistics());
    }

    private List<Step> createSteps(Division division) {
        List<Step> steps = new ArrayList<>();
        String source = START_STATE;
        for (Scalar scalar : division.scalars()) {
            // The constant after a string starts with its quote, so a path has a state for strings and one for the
            // rest.
            String target = (scalar.quoted() ? "string " : "other ") + scalar.path();
            if (scalar.quoted()) {
                addStringSteps(steps, scalar, source, target);
            } else if (scalar.content().equals("true") || scalar.content().equals("false")) {
                steps.add(createLiteralStep(source, scalar.prefix() + scalar.content(), target));
                steps.add(createLiteralStep(source, scalar.prefix() + !Boolean.parseBoolean(scalar.content()), target));
            } else {
                FieldPattern pattern = FieldPattern.findPattern(Edge.Kind.DECIMAL, scalar.content());
                Rank rank = pattern.getFieldCount() > 1 ? Rank.PATTERN : Rank.EXACT;
                addPatternSteps(steps, scalar, pattern, rank, source, target);
            }
            source = target;
        }
        steps.add(new Step(source, division.suffix(), Edge.Kind.END, Rank.EXACT, START_STATE));
        return steps;
    }

    /** A frequent string gets the more general edges too, since later values can have content that the samples lack. */
    private void addStringSteps(List<Step> steps, Scalar scalar, String source, String target) {
        PathStatistics statistics = getStatistics(scalar);
        if (statistics.isFrequent(scalar.content())
                && scalar.prefix().length() + scalar.content().length() <= Templates.MAX_CONSTANT_BYTES) {
            steps.add(createLiteralStep(source, scalar.prefix() + scalar.content(), target));
        }
        FieldPattern pattern = statistics.findFrequentPattern(scalar.content());
        if (pattern != null) {
            addPatternSteps(steps, scalar, pattern, Rank.PATTERN, source, target);
        }
        steps.add(new Step(source, scalar.prefix(), Edge.Kind.TEXT, Rank.TEXT, target));
    }

    /** The states within a pattern have one edge each, so the encoder can return from any of them to {@code source}. */
    private static void addPatternSteps(
            List<Step> steps, Scalar scalar, FieldPattern pattern, Rank rank, String source, String target) {
        int fieldCount = pattern.getFieldCount();
        int stepCount = pattern.constants().get(fieldCount).isEmpty() ? fieldCount : fieldCount + 1;
        String state = source;
        for (int index = 0; index < stepCount; index++) {
            String constant = index == 0
                    ? scalar.prefix() + pattern.constants().get(0)
                    : pattern.constants().get(index);
            String nextState = index == stepCount - 1 ? target : index + " " + target + " " + pattern;
            steps.add(new Step(state, constant, index < fieldCount ? pattern.kind() : Edge.Kind.NONE, rank, nextState));
            state = nextState;
        }
    }

    private static Step createLiteralStep(String source, String constant, String target) {
        return new Step(source, constant, Edge.Kind.NONE, Rank.EXACT, target);
    }

    /** Takes all steps of one sample or none, so that every state has an edge. */
    private void admitSteps(List<Step> steps) {
        Set<Step> addedSteps = new HashSet<>();
        Set<String> addedConstants = new HashSet<>();
        int addedBytes = 0;
        for (Step step : steps) {
            if (!stepCounts.containsKey(step) && addedSteps.add(step)) {
                if (step.constant.isEmpty() || step.constant.length() > Templates.MAX_CONSTANT_BYTES) {
                    return;
                }
                boolean isNew = !constants.contains(step.constant) && addedConstants.add(step.constant);
                addedBytes += EDGE_BYTES + (isNew ? 1 + step.constant.length() : 0);
            }
        }
        if (byteCount + addedBytes <= maxBytes) {
            byteCount += addedBytes;
            constants.addAll(addedConstants);
            steps.forEach(step -> stepCounts.merge(step, 1, Integer::sum));
        }
    }

    private List<List<Transition>> createStates() {
        Map<String, List<Step>> stepsBySource = new LinkedHashMap<>();
        Map<String, Integer> stateNumbers = new HashMap<>();
        for (Step step : stepCounts.keySet()) {
            stepsBySource.computeIfAbsent(step.source, key -> new ArrayList<>()).add(step);
            stateNumbers.putIfAbsent(step.source, stateNumbers.size());
        }
        return stepsBySource.values().stream()
                .map(steps -> steps.stream()
                        .sorted(Comparator.comparingInt(step -> -stepCounts.getOrDefault(step, 0)))
                        .limit(Templates.MAX_EDGES_PER_STATE)
                        .sorted(Comparator.comparing(Step::rank))
                        .map(step -> new Transition(
                                Bytes.wrap(step.constant.getBytes(ISO_8859_1)),
                                step.kind,
                                stateNumbers.getOrDefault(step.target, 0)))
                        .toList())
                .toList();
    }
}
