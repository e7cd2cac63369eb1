package io.foreflow.agent.frameworks.files;

/** A bound on what the agent remembers. An application that reaches one runs on, with less help. */
public enum Limit {
    MAP_OUTPUTS("its further map outputs go unmanaged"),
    DIRECTORIES("map outputs and logs in its further directories are not seen as they are written"),
    FILES("its further map outputs and logs are not seen as they are written"),
    EXECUTORS("the map outputs of one of its executors are forgotten until they are fetched"),
    LOG_TEXT("its further lists of directories, and what its further logs say of tasks, are not kept"),
    PARTITIONS("its widest map outputs go unmanaged"),
    BLOCKS("one of its shuffles is neither read ahead nor predicted"),
    PROFILES("what its adaptive tasks will read is not predicted from their logs"),
    TASK_FILES("its further temporary files are left to the kernel");

    /** What the application loses, as the end of a sentence about it. */
    final String effect;

    Limit(String effect) {
        this.effect = effect;
    }
}
