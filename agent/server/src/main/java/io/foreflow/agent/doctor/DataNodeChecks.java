package io.foreflow.agent.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.conf.FrameworkConf;
import io.foreflow.agent.conf.HookOption;
import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.common.status.DiskState;
import io.foreflow.hook.protocol.BlockCall;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Checks that a DataNode on this host loads the hook, and that the agent can open its blocks. */
final class DataNodeChecks {
    private DataNodeChecks() {}

    /** Hosts share their settings, so those do not tell. A DataNode that has ever run has made {@code current} in its directories. */
    static boolean isHere(Optional<FrameworkConf> conf, JsonNode status) {
        return isConnected(status)
                || conf.stream()
                        .flatMap(found -> found.dataNodeDirectories().stream())
                        .anyMatch(directory ->
                                Files.isDirectory(directory) && !Files.notExists(directory.resolve("current")));
    }

    private static boolean isConnected(JsonNode status) {
        return status.at("/hook/servers").findValues("serving").stream()
                .flatMap(JsonNode::valueStream)
                .anyMatch(server -> server.asText().startsWith(BlockCall.FRAMEWORK + " "));
    }

    /**
     * @param hasNoDisks whether the host runs no tasks, so that the agent is there only for HDFS
     * @param status what the running agent says, or a missing node
     */
    static void run(FrameworkConf conf, boolean hasNoDisks, JsonNode status, FileChecks files, Findings findings) {
        boolean isSet = HookOption.isIn(conf.dataNodeOptions());
        boolean isConnected = isConnected(status);
        List<Path> directories = conf.dataNodeDirectories();
        if (isConnected) {
            findings.ok("a DataNode is connected through its hook");
        } else if (hasNoDisks
                && status.has("hook")
                && !status.at("/name_node/hooked").asBoolean()) {
            findings.fail(
                    "no DataNode is connected through its hook",
                    isSet ? "restart the DataNode" : "hook the DataNode, as docs/tables.md says");
        } else if (isSet && status.has("hook")) {
            findings.warn("no DataNode is connected through its hook", "restart the DataNode");
        } else if (!isSet && !directories.isEmpty()) {
            findings.note("the DataNode has no hook, so tables are not scheduled", "see docs/tables.md");
        }
        if (isSet || isConnected) {
            directories.forEach(directory -> files.checkReadable(
                    directory, "DataNode's directory", Level.WARN, "let the agent in, as docs/tables.md says"));
            status.path("disk_health").forEach(disk -> checkScheduled(disk, findings));
        }
    }

    /** A RAID card may say that its disks do not rotate, so the agent also goes by what their reads cost. */
    private static void checkScheduled(JsonNode disk, Findings findings) {
        if (!disk.path("seeks").asBoolean() && !disk.path("device").asText().isEmpty()) {
            findings.note(
                    "no table is scheduled on "
                            + DiskState.nameOf(
                                    disk.path("path").asText(),
                                    disk.path("device").asText())
                            + ", which says that it does not rotate and has not been seen to seek",
                    "nothing: flash gains nothing, and a spinning disk is scheduled after 3 s of seeking");
        }
    }
}
