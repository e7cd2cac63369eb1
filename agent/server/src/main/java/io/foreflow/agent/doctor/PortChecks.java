package io.foreflow.agent.doctor;

import io.foreflow.agent.doctor.Findings.Level;
import io.foreflow.agent.proxy.GatewayConfig;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.common.model.Topology;
import io.foreflow.common.settings.Address;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.util.ArrayList;
import java.util.List;

/** Checks the addresses that the agent's settings name, and touches no others. */
final class PortChecks {
    private static final int CONNECT_MILLIS = 500;

    private final AgentConfig config;
    private final Findings findings;

    PortChecks(AgentConfig config, Findings findings) {
        this.config = config;
        this.findings = findings;
    }

    void run(Topology topology) {
        if (config.host() >= topology.hosts().size()) {
            findings.add(
                    Level.FAIL,
                    "host " + config.host() + " is not in the topology",
                    "set 'host' to this machine's position in " + config.topology() + ", counted from 0");
        }
        checkOwn();
        for (GatewayConfig.Service service : config.gateway().services()) {
            if (service.listen()
                    .filter(listen -> listen.port() == service.server().port() && isSameOrAny(listen, service.server()))
                    .isPresent()) {
                findings.add(
                        Level.FAIL,
                        "the service at " + service.server() + " would forward to itself",
                        "move the framework's server to another port, and give that as 'server'");
            } else {
                checkAnswers(
                        service.server(),
                        "server",
                        Level.FAIL,
                        "start the framework's server there, or correct 'server'");
            }
        }
        config.gateway()
                .leaf()
                .ifPresent(leaf -> checkAnswers(
                        leaf, "leaf", Level.FAIL, "start the switch, or remove 'leaf' to use the ordinary network"));
        config.controllers()
                .forEach(controller ->
                        checkAnswers(controller, "controller", Level.WARN, "start it, or open its port to this host"));
        if (config.tls().isEmpty()) {
            checkLoopback();
        }
    }

    private void checkOwn() {
        if (config.status().filter(PortChecks::answers).isPresent()) {
            findings.ok("the status port " + config.status().get()
                    + " answers, so a running agent is taken to hold its ports");
            return;
        }
        List<Address> own = new ArrayList<>(config.status().stream().toList());
        config.gateway().services().forEach(service -> service.listen().ifPresent(own::add));
        config.gateway().routes().forEach(route -> own.add(route.listen()));
        config.gateway().proxy().ifPresent(proxy -> own.add(proxy.listen()));
        for (Address address : own) {
            try (ServerSocket socket = new ServerSocket()) {
                socket.bind(address.resolve());
                findings.ok(address + " is free");
            } catch (IOException e) {
                findings.add(
                        Level.FAIL,
                        "cannot listen on " + address + ": " + e.getMessage(),
                        "use an address of this machine, and move whatever holds the port, such as the shuffle service");
            }
        }
    }

    private void checkLoopback() {
        List<Address> secured = new ArrayList<>(config.controllers());
        config.status().ifPresent(secured::add);
        config.gateway().leaf().ifPresent(secured::add);
        for (Address address : secured) {
            InetSocketAddress resolved = address.resolve();
            if (resolved.isUnresolved() || !resolved.getAddress().isLoopbackAddress()) {
                findings.add(
                        Level.FAIL,
                        address + " is beyond loopback, and there is no TLS",
                        "run 'foreflow certs' and add the 'tls' section");
            }
        }
    }

    private void checkAnswers(Address address, String what, Level level, String fix) {
        if (answers(address)) {
            findings.ok("the " + what + " at " + address + " answers");
        } else {
            findings.add(level, "no " + what + " answers at " + address, fix);
        }
    }

    private static boolean isSameOrAny(Address listen, Address server) {
        return listen.host().equals(server.host()) || listen.host().equals("0.0.0.0");
    }

    private static boolean answers(Address address) {
        try (Socket socket = new Socket()) {
            socket.connect(address.resolve(), CONNECT_MILLIS);
            return true;
        } catch (IOException e) {
            return false;
        }
    }
}
