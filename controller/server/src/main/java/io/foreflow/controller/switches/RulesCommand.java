package io.foreflow.controller.switches;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.CodePoints;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.netty.util.NetUtil;
import java.net.Inet6Address;
import java.net.InetAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

/** {@code foreflow rules}. */
@Command(name = "rules", description = "Print the commands that make a Linux switch act on agents' marks.")
public final class RulesCommand implements Runnable {
    @Parameters(index = "0", paramLabel = "TOPOLOGY", description = "The topology file.")
    private Path file;

    @Parameters(
            index = "1",
            arity = "0..1",
            paramLabel = "SWITCH",
            description =
                    "Such as leaf0 or spine2. Without it, prints what each DSCP value means, for any make of switch.")
    private @Nullable String name;

    @Option(
            names = "--next-hops",
            split = ",",
            paramLabel = "ADDRESS",
            description = "For a leaf: each spine's address on the link to it, in order.")
    private List<String> nextHops = List.of();

    @Option(
            names = "--fabric-ports",
            split = ",",
            paramLabel = "PORT",
            description = "Ports between leaves and spines, which get a queue for each class.")
    private List<String> fabricPorts = List.of();

    @Option(names = "--host-ports", split = ",", paramLabel = "PORT", description = "Likewise, ports toward hosts.")
    private List<String> hostPorts = List.of();

    @Override
    public void run() {
        System.out.print(text());
    }

    String text() {
        Topology topology = Topology.read(file);
        CodePoints codes = CodePoints.of(topology)
                .orElseThrow(() -> new BadInputException(
                        file + ": agents mark nothing; set 'marks' to paths or paths-and-classes"));
        return name == null ? meanings(codes) : script(topology, codes, SwitchNames.parse(name, topology));
    }

    private static String meanings(CodePoints codes) {
        StringBuilder table =
                new StringBuilder("DSCP  spine  class (0 goes with unmarked traffic; of the rest, 1 is sent first)\n");
        for (int linkClass = 0; linkClass < codes.classes(); linkClass++) {
            for (int spine = 0; spine < codes.spines(); spine++) {
                table.append("%4d  %5d  %5d%n".formatted(codes.of(spine, linkClass), spine, linkClass));
            }
        }
        return table.toString();
    }

    private String script(Topology topology, CodePoints codes, NodeId node) {
        boolean leaf = node.role() == NodeId.Role.LEAF;
        if (!nextHops.isEmpty() && nextHops.size() != (leaf ? topology.spines() : 0)) {
            throw new BadInputException("--next-hops: "
                    + (leaf ? "give one for each of the " + topology.spines() + " spines" : "a spine needs none"));
        }
        nextHops.forEach(RulesCommand::requireHop);
        Stream.concat(fabricPorts.stream(), hostPorts.stream()).forEach(SwitchNames::requirePort);
        LinuxRules rules = new LinuxRules(topology, codes);
        if (!nextHops.isEmpty() && rules.families(nextHops).isEmpty()) {
            throw new BadInputException("--next-hops: the hosts have IPv6 addresses, so give IPv6 next hops");
        }
        StringBuilder script = new StringBuilder("#!/bin/sh\n# Run as root on " + node + ".\nset -e\n");
        if (leaf) {
            script.append(rules.paths(node.index(), nextHops));
        }
        if (!nextHops.isEmpty()) {
            script.append(rules.routeKeeper(nextHops));
        }
        if (codes.classes() > 1) {
            script.append(rules.classes());
            fabricPorts.forEach(port -> script.append(rules.queues(port, topology.uplink())));
            hostPorts.forEach(port -> script.append(rules.queues(port, topology.nic())));
        }
        return script.toString();
    }

    /** It goes into the script unquoted. */
    private static void requireHop(String hop) {
        String[] parts = hop.split("%", 2);
        InetAddress address = parts[0].startsWith("[") ? null : NetUtil.createInetAddressFromIpAddressString(parts[0]);
        if (address == null) {
            throw new BadInputException("--next-hops: '" + hop + "' is not an IP address");
        } else if (parts.length > 1) {
            SwitchNames.requirePort(parts[1]);
        } else if (address instanceof Inet6Address && address.isLinkLocalAddress()) {
            throw new BadInputException("--next-hops: a link-local address needs its port, as in " + hop + "%swp49");
        }
    }
}
