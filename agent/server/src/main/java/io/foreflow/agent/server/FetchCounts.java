package io.foreflow.agent.server;

/** What an agent has served since it started. The event loop writes them; metrics may read a slightly old value. */
final class FetchCounts {
    long servedBytes;
    long completed;
    long abandoned;
    long heldTooLong;
    long readAheadBytes;

    void ended(boolean complete) {
        if (complete) {
            completed++;
        } else {
            abandoned++;
        }
    }
}
