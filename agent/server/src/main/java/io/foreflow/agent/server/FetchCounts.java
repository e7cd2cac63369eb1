package io.foreflow.agent.server;

/** What an agent has served since it started. The event loop writes them; metrics may read a slightly old value. */
final class FetchCounts {
    long servedBytes;
    long requested;
    long completed;
    long abandoned;
    long readAheadBytes;

    long ended() {
        return completed + abandoned;
    }

    void ended(boolean complete) {
        if (complete) {
            completed++;
        } else {
            abandoned++;
        }
    }
}
