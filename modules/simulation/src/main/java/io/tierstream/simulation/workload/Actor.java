package io.tierstream.simulation.workload;

/** An application that uses one stream. Its fields survive its process, as an application's own files would. */
interface Actor {
    /** Starts or resumes in a new process, on that process's loop. Nothing of the previous process runs any more. */
    void start(ClientProcess client);

    /** Returns whether the actor has completed the work that it owes since its stream's phase last changed. */
    boolean isFinished();

    /** Releases its writers or readers. */
    void close();
}
