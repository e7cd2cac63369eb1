package io.foreflow.agent.doctor;

import com.fasterxml.jackson.databind.JsonNode;
import io.foreflow.agent.conf.FrameworkConf;
import io.foreflow.agent.conf.HookOption;
import io.foreflow.hook.protocol.ClusterAdvice;
import java.util.List;
import java.util.Optional;

/** Checks that a NameNode on this host loads the hook, and gets the controller's advice. */
final class NameNodeChecks {
    private static final String INSTALL = "run install with --namenode, as docs/namenode.md says";

    private NameNodeChecks() {}

    /**
     * @param isForNameNode whether the host runs no tasks, and has a NameNode or else no DataNode
     * @param status what the running agent says, or a missing node
     */
    static void run(Optional<FrameworkConf> conf, boolean isForNameNode, JsonNode status, Findings findings) {
        boolean isSet = conf.map(FrameworkConf::nameNodeOptions)
                .filter(HookOption::isIn)
                .isPresent();
        JsonNode nameNode = status.path("name_node");
        List<JsonNode> asides = status.at("/hook/servers")
                .valueStream()
                .flatMap(server -> server.path("stood_aside").valueStream())
                .filter(aside -> aside.path("framework").asText().equals(ClusterAdvice.FRAMEWORK))
                .toList();
        if (isForNameNode) {
            // Elsewhere the checks of the shuffle server's hook have said this.
            asides.forEach(aside -> findings.warn(
                    "the NameNode's hook stands aside: " + aside.path("why").asText(),
                    "read the NameNode's standard error"));
            if (conf.isPresent() && !isSet) {
                findings.warn(
                        "no setting was found that loads the hook, so the NameNode will start without it", INSTALL);
            }
        }
        if (nameNode.path("advised").asBoolean()) {
            findings.ok("the NameNode is advised of %d disk(s) on %d DataNode(s)"
                    .formatted(
                            nameNode.path("disks").asInt(),
                            nameNode.path("hosts").asInt()));
            if (nameNode.path("hosts").asInt() == 0) {
                findings.warn(
                        "no agent has found a DataNode's directories, so nothing is steered",
                        "hook the DataNodes, as docs/tables.md says");
            }
        } else if (nameNode.path("hooked").asBoolean()) {
            findings.warn("the NameNode is not advised: " + nameNode.path("why").asText(), "see docs/namenode.md");
        } else if (isForNameNode && status.has("hook") && asides.isEmpty()) {
            findings.fail("no NameNode is connected through its hook", "start the NameNode, or " + INSTALL);
        }
    }
}
