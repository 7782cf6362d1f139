package io.tierstream.bench.chaos;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;

/** The faults of a chaos run. The promises cover each of them, so none may lose data or need an operator. */
enum Fault {
    KILL(4),
    PAUSE(4),
    GRACEFUL_RESTART(2),
    /** Restarts one node after another, each as soon as the status says that the cluster is healthy. */
    ROLLING_RESTART(1),
    /** Kills as many nodes as the replication factor tolerates, and one more, then restarts them. */
    KILL_MAJORITY(1),
    KILL_ALL(2),
    /** Kills or pauses a second node while the containers of a killed one recover. */
    SECOND_FAULT_DURING_FAILOVER(3),
    /** Kills a node while the cluster restarts after a kill of all nodes. */
    SECOND_FAULT_DURING_RESTART(1),
    WIPED_DISK(2),
    OLD_DISK(2),
    /** Kills all nodes, one of which returns with a wiped or old disk. */
    KILL_ALL_WITH_LOST_DISK(1),
    /** Flips bits in the journal files of a killed node. */
    CORRUPT_JOURNAL(2),
    /** Pauses the object store, so that requests hang, and then resumes or kills it. */
    OBJECT_STORE_CRASH(1),
    /** Latency, a bandwidth limit or errors, and in half of the cases also a kill. */
    DEGRADED_OBJECT_STORE(2),
    /** Lasts until the journal is full, and then in most cases kills one node or all. */
    OBJECT_STORE_OUTAGE(1);

    private final int weight;

    Fault(int weight) {
        this.weight = weight;
    }

    /** Returns every fault as many times as its weight, in random order. */
    static List<Fault> createRound(SplittableRandom random) {
        List<Fault> faults = new ArrayList<>();
        for (Fault fault : values()) {
            faults.addAll(Collections.nCopies(fault.weight, fault));
        }
        Collections.shuffle(faults, random);
        return faults;
    }
}
