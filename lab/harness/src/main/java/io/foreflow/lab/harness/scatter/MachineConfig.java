package io.foreflow.lab.harness.scatter;

import io.foreflow.common.settings.Address;
import io.foreflow.common.settings.Setting;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.lab.harness.cluster.Node;
import io.foreflow.lab.harness.cluster.ServerOptions;
import io.foreflow.lab.scenario.Policy;
import java.util.List;
import java.util.Optional;

/** What one machine runs. Each node's own settings are in {@code NAME.yaml} beside this file. */
public record MachineConfig(
        @Setting("Its controllers, switches, emulated hardware and agents.")
        List<Member> nodes,

        @Setting("Its replay hosts.") List<Host> hosts,

        @Setting("Present on the one machine that drives the night.")
        Optional<Driving> driver) {
    static final String FILE = "machine.yaml";
    static final String SCENARIO = "scenario.yaml";

    /** Everything that the report needs from a machine lies under this directory of its folder. */
    static final String RESULTS = "results";

    static final String HISTORY = RESULTS + "/history";
    static final String FABRIC = RESULTS + "/fabric";
    static final String LOGS = RESULTS + "/logs";

    /** One node. */
    public record Member(
            @Setting("Its name.") String name,
            @Setting("What it is.") Node.Kind kind,
            @Setting("Where it says whether it is ready.") Address probe) {
        static Member of(Node node) {
            return new Member(node.name(), node.kind(), node.probe());
        }

        Node toNode() {
            return new Node(name, kind, name + ".yaml", probe);
        }
    }

    /** One replay host. */
    public record Host(
            @Setting("Its number.") int number,
            @Setting("What its shuffle server needs.") ServerOptions server) {}

    /** The driver's settings. */
    public record Driving(
            @Setting("The policy that the nodes are configured for.")
            Policy policy,

            @Setting("Where replay hosts connect.") Address listen,
            @Setting("An operator's certificate.") TlsFiles tls,

            @Setting("The nodes of every machine that must be ready before time 0.")
            List<Member> cluster) {}
}
