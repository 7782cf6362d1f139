package io.tierstream.controller.scaling;

/** Why the {@link ScalingPolicy} replaces segments, the most urgent first. The controller logs the count of each for every round. */
enum EpochCause {
    SPLIT,
    /** A move off a store whose weight is at most {@link ContainerLoad#MAX_SLOW_WEIGHT}. */
    SLOW_STORE,
    /** A move that empties a container of another store. */
    PACKING,
    /** A move after a change of the load, or of the containers' owners. */
    LOAD_CHANGE,
    /** A move after many more containers or stores were activated under a steady load. */
    GROWTH,
    /** A rate-limited move under a steady load. */
    IMBALANCE,
    MERGE
}
