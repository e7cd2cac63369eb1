package io.foreflow.lab.scenario;

import io.foreflow.common.settings.Setting;
import io.foreflow.common.settings.Size;
import java.time.Duration;

/** A host with a page cache, cores, and disks that seek. Tables, spills and writes share them with the shuffles. */
public record LinuxModel(
        @Setting(value = "The memory for the page cache and an agent together.", min = 64_000_000)
        Size memory,

        @Setting(value = "What Foreflow's agent itself takes of that.", byDefault = "130MB")
        Size agentSize,

        @Setting(
                value = "The most that the kernel reads ahead, as `read_ahead_kb`.",
                byDefault = "128KiB",
                max = 1_000_000_000)
        Size readAhead,

        @Setting(
                value = "What a DataNode asks for ahead of a table's reader.",
                byDefault = "4MiB",
                min = 4096,
                max = 1_000_000_000)
        Size scanAhead,

        @Setting(value = "Whether a DataNode with no agent drops what it has read or written.", byDefault = "false")
        boolean dropBehind,

        @Setting(
                value = "The share of the cache that may be dirty. Writing back begins at half of it.",
                byDefault = "0.2",
                max = 1)
        double dirtyShare,

        @Setting(
                value = "Copies of each table that is written, on neighbouring hosts.",
                byDefault = "3",
                min = 1,
                max = 10)
        int replicas,

        @Setting(value = "Cores, which tasks share evenly.", byDefault = "32", min = 1, max = 4096)
        double cores,

        @Setting(
                value = "One turn of a platter. `disk.seek` is then the arm's mean over its whole stroke.",
                byDefault = "8.333ms")
        Duration revolution,

        @Setting(value = "The share of the stroke over which the files lie.", byDefault = "0.5", max = 1)
        double stroke,

        @Setting(value = "Requests among which a disk chooses the nearest.", byDefault = "32", min = 1, max = 1024)
        int queueDepth) {
    public LinuxModel {
        if (2 * agentSize.bytes() > memory.bytes()) {
            throw new IllegalArgumentException("agent_size may be half of memory at most");
        }
    }
}
