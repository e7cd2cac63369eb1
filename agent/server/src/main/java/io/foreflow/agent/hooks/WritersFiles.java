package io.foreflow.agent.hooks;

import io.foreflow.agent.frameworks.Calls;

/** What one writer has of one shuffle. Such files are mostly found, or missed, together. */
record WritersFiles(long shuffle, String writer) {
    static WritersFiles of(Calls.Opening opening) {
        return new WritersFiles(opening.shuffle().key(), opening.writer());
    }
}
