package io.foreflow.agent.session;

import io.foreflow.common.history.History;
import io.foreflow.common.history.HistoryFiles;

/** Gathers one kind of act on a leader's word into runs, so that the history need not have a line for each. */
public final class GuidedActs {
    private final String event;
    private long count;
    private long firstNanos;
    private long lastNanos;

    public GuidedActs(String event) {
        this.event = event;
    }

    public void add(long nowNanos) {
        firstNanos = count == 0 ? nowNanos : firstNanos;
        lastNanos = nowNanos;
        count++;
    }

    /** Records those since the last call, if there were any. */
    public void recordIn(History history, long term) {
        if (count > 0) {
            history.record(
                    event,
                    "term",
                    term,
                    "first_us",
                    HistoryFiles.wallMicrosOf(firstNanos),
                    "last_us",
                    HistoryFiles.wallMicrosOf(lastNanos),
                    "chunks",
                    count);
            count = 0;
        }
    }
}
