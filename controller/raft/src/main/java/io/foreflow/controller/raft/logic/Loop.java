package io.foreflow.controller.raft.logic;

import java.util.concurrent.Executor;

/** Runs tasks one at a time, in order. It takes them from any thread, and they never block. */
public interface Loop extends Executor {
    void schedule(Runnable task, long delayNanos);
}
