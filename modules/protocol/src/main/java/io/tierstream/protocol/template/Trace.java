package io.tierstream.protocol.template;

import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** The path of the value that a {@link TemplateDecoder} decoded last, which locates its fields without parsing it. */
public final class Trace {
    /** For each step, the edge's index in the high half and the end offset in the low half. */
    final int[] steps;

    int stepCount;

    @Nullable
    Templates templates;

    Trace(int maxStepCount) {
        steps = new int[maxStepCount];
    }

    /** Returns the number of edges on the path, or 0 if the value was not decoded with templates. */
    public int getStepCount() {
        return stepCount;
    }

    /** Requires a step. */
    public Templates getTemplates() {
        return Objects.requireNonNull(templates);
    }

    public int getEdgeIndex(int step) {
        return steps[step] >>> Short.SIZE;
    }

    /** Returns the offset in the plain value at which the step's field ends and the next constant starts. */
    public int getEndOffset(int step) {
        return steps[step] & 0xffff;
    }
}
