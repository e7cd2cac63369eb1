package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.server.HostSettings;
import io.foreflow.agent.server.OwnAddresses;
import io.foreflow.agent.server.Reachability;
import io.foreflow.agent.server.ServerChange;
import io.foreflow.common.BadInputException;
import io.foreflow.common.DiskAccess;
import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The verdict on settings that are to replace the last ones that worked, {@code before}. Settings that serve are never given up
 * for ones that serve less. But clients come before commands: the last settings are not kept for the commands' sake if they
 * carry other traffic than the new ones, unless an operator is there to mend the file.
 *
 * @param onlyForwarded whether {@code before} are a forwarder's, which may be carrying traffic or may name a wrong server
 */
record SettingsChange(Optional<AgentConfig> before, boolean onlyForwarded, SupervisorClient supervisor) {
    /** From settings that an agent has served with. */
    SettingsChange(Optional<AgentConfig> before, SupervisorClient supervisor) {
        this(before, false, supervisor);
    }

    /** Throws if they are refused. At a start it blocks only for what has changed. A verdict holds only for the moment. */
    void check(HostSettings settings, Occasion occasion) {
        AgentConfig after = settings.agent();
        OwnAddresses.requireApart(after.gateway());
        boolean agentCanStay = occasion != Occasion.START;
        if (before.isEmpty() && !agentCanStay) {
            return;
        }
        checkClearOfFronts(after.gateway());
        after.gateway()
                .addresses()
                .filter(address -> agentCanStay || isNew(address))
                .filter(address -> !replacesFront(address, after.gateway()))
                .forEach(this::checkAvailable);
        before.map(AgentConfig::gateway).ifPresent(last -> {
            ServerChange.check(last, after.gateway(), onlyForwarded);
            settings.topology().hosts().stream()
                    .skip(after.host())
                    .findFirst()
                    .ifPresent(own -> ServerChange.checkReach(last, after.gateway(), own.address()));
        });
        if (occasion != Occasion.OPERATORS_DRAIN && changesTraffic(after)) {
            return;
        }
        before.ifPresent(last -> compareCommands(last, after));
        if (occasion == Occasion.OPERATORS_DRAIN) {
            Reachability.checkStatusApart(after);
        }
        if (agentCanStay) {
            before.ifPresent(last -> checkKeepsCommands(last, after));
            // Files that both settings name may have been overwritten since that agent read them.
            Reachability.checkCertificates(after);
        }
    }

    /** Only for an operator's drain. An added disk may be missing, since frameworks make their directories as they need them. */
    static void checkDisks(HostSettings before, HostSettings after) {
        List<Path> added = disksOnlyIn(after, before);
        List<Path> dropped = disksOnlyIn(before, after);
        if (added.isEmpty() || dropped.isEmpty()) {
            return;
        }
        Optional<Path> missing;
        try {
            missing = DiskAccess.inTime(() -> added.stream()
                    .filter(disk -> Files.notExists(disk) && dropped.stream().anyMatch(Files::isDirectory))
                    .findFirst());
        } catch (IOException aDiskHangs) {
            return;
        }
        missing.ifPresent(disk -> {
            throw new BadInputException("the disk " + disk
                    + " does not exist, unlike one that it replaces; correct the path, or create the directory");
        });
    }

    private static List<Path> disksOnlyIn(HostSettings settings, HostSettings other) {
        return disksOf(settings)
                .filter(disk -> disksOf(other).noneMatch(disk::equals))
                .toList();
    }

    private static Stream<Path> disksOf(HostSettings settings) {
        return settings.framework().stream().flatMap(framework -> framework.disks().stream());
    }

    boolean needsNewSockets(AgentConfig after) {
        return after.gateway().addresses().anyMatch(this::isNew);
    }

    /** A supervisor keeps each front's socket until it ends, so that port can be neither widened nor narrowed. */
    private void checkClearOfFronts(GatewayConfig after) {
        Optional<Address> lastFront = before.map(AgentConfig::gateway).flatMap(OwnAddresses::frontOf);
        Stream.concat(
                        after.addresses().filter(this::isNew),
                        OwnAddresses.frontOf(after).filter(front -> !lastFront.equals(Optional.of(front))).stream())
                .filter(supervisor::hasFrontAgainst)
                .findFirst()
                .ifPresent(address -> {
                    throw new BadInputException("cannot listen on " + address + ", since the supervisor has a front on"
                            + " that port; to widen or narrow its address, stop the supervisor and start it");
                });
    }

    /** The reducers of running jobs still come to a front that is removed, so only the proxy may have its address. */
    private boolean replacesFront(Address address, GatewayConfig after) {
        return isNew(address)
                && after.proxy()
                        .filter(proxy ->
                                proxy.front().isEmpty() && proxy.listen().equals(address))
                        .isPresent()
                && supervisor.yieldsFront(address);
    }

    private boolean isNew(Address address) {
        return before.stream().flatMap(last -> last.gateway().addresses()).noneMatch(address::equals);
    }

    private boolean changesTraffic(AgentConfig after) {
        return before.filter(last -> !trafficOf(last).equals(trafficOf(after))).isPresent();
    }

    private void checkAvailable(Address address) {
        supervisor.checkAvailable(
                address,
                before.stream()
                        .flatMap(last -> Stream.concat(last.gateway().addresses(), last.status().stream()))
                        .map(Address::port)
                        .collect(Collectors.toSet()));
    }

    private void compareCommands(AgentConfig last, AgentConfig after) {
        Reachability.checkChange(last, after);
        if (!after.status().equals(last.status())) {
            after.status().ifPresent(this::checkAvailable);
        }
    }

    /** Only for a drain, since any other start must be able to give commands up. */
    private static void checkKeepsCommands(AgentConfig last, AgentConfig after) {
        if (takesCommands(last) && !takesCommands(after)) {
            throw new BadInputException("no command could reach it without 'status', and either 'tls' or 'state';"
                    + " to do without commands, stop the supervisor and start it");
        }
    }

    private static List<?> trafficOf(AgentConfig config) {
        GatewayConfig gateway = config.gateway();
        return List.of(gateway.leaf(), Set.copyOf(gateway.services()), Set.copyOf(gateway.routes()), gateway.proxy());
    }

    private static boolean takesCommands(AgentConfig config) {
        return config.status().isPresent()
                && (config.tls().isPresent() || config.state().isPresent());
    }
}
