package io.foreflow.agent.doctor;

import io.foreflow.agent.server.AgentConfig;
import io.foreflow.common.BadInputException;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Address;
import io.foreflow.protocol.ControllerAccess;
import io.foreflow.protocol.Greeting;
import java.io.IOException;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** Checks the addresses that the agent's settings name, and touches no others. */
record PortChecks(AgentConfig config, Findings findings) {
    private static final int CONNECT_MILLIS = 500;

    void run(Topology topology, Instant now) {
        checkTopology(topology);
        // With a bad certificate the agent cannot be asked, and may be the port's holder.
        if (!new RunningAgent(config, findings).check()
                && config.tls().stream().allMatch(files -> CertificateChecks.areGood(files, now))) {
            config.status().ifPresent(this::checkFree);
        }
        config.controllers().forEach(this::checkController);
        if (config.tls().isEmpty()) {
            checkLoopback();
        }
    }

    private void checkTopology(Topology topology) {
        if (config.host() >= topology.hosts().size()) {
            findings.fail(
                    "host " + config.host() + " is not in the topology",
                    "set 'host' to this machine's number in "
                            + config.topology().orElseThrow());
            return;
        }
        Topology.Host own = topology.hosts().get(config.host());
        if (!Network.isOwn(new Address(own.address(), 0).resolve().getAddress())) {
            findings.warn(
                    "this machine does not have " + own.name() + "'s address, " + own.address(),
                    "correct 'host' or the topology, unless addresses are translated here");
        }
        config.topology().ifPresent(file -> checkWelcome(topology, own));
        topology.findSharedAddresses().forEach(shared -> findings.warn(shared, "give each its own"));
        topology.findStrayLoopbacks().forEach(stray -> findings.fail(stray, "put its real address in the topology"));
    }

    private void checkWelcome(Topology topology, Topology.Host own) {
        Network network;
        try {
            network = Network.of(config.tls());
        } catch (BadInputException namedByTheCertificateChecks) {
            return;
        }
        Greeting.findObjections(
                        ControllerAccess.of(network, config.controllers(), topology)
                                .from(own, List.of()),
                        new NodeId(NodeId.Role.AGENT, config.host()))
                .forEach(objection -> findings.fail(
                        "a controller objects: " + objection,
                        "make this host's release, topology file and 'controllers' agree with the controllers'"));
    }

    private void checkFree(Address status) {
        try (ServerSocket socket = new ServerSocket()) {
            socket.bind(status.resolve());
            findings.ok(status + " is free");
        } catch (IOException e) {
            findings.fail(
                    "cannot listen on " + status + ": " + e.getMessage(),
                    "free that port, or give 'status' an address of this machine and a port that is free on every host, in every host's file");
        }
    }

    private void checkLoopback() {
        List<Address> secured = new ArrayList<>(config.controllers());
        config.status().ifPresent(secured::add);
        for (Address address : secured) {
            if (!address.isLoopback()) {
                findings.fail(
                        address + " is beyond loopback, and there is no TLS",
                        "run 'foreflow certs' and add the 'tls' section");
            }
        }
    }

    void checkController(Address address) {
        try (Socket socket = new Socket()) {
            socket.connect(address.resolve(), CONNECT_MILLIS);
            findings.ok("the controller at " + address + " answers");
        } catch (IOException e) {
            findings.warn("no controller answers at " + address, "start it, or open its port to this host");
        }
    }
}
