package io.foreflow.agent.frameworks.spark;

/** What an executor's log says of its tasks. */
sealed interface TaskLine {
    /** One attempt at a stage. */
    record StageId(int number, int attempt) {}

    /** The index is a place in the stage, which may or may not be the partition that it reads */
    record Started(StageId stage, int index, long task) implements TaskLine {}

    /** The task finished, failed or was killed. */
    record Ended(StageId stage, long task) implements TaskLine {}

    /** Some task is the first on its executor to read this shuffle, whose blocks may have been pushed and {@code merged}. */
    record NeedsShuffle(int shuffle, boolean merged) implements TaskLine {}

    /** Some task has begun to read a shuffle. */
    record Fetches() implements TaskLine {}

    /** Some task could not get a block. It will end, and no line will say so. */
    record FetchFailed() implements TaskLine {}

    /** Some task has compiled a SQL plan, and adaptive execution is on for SQL by default. */
    record RunsSql() implements TaskLine {}
}
