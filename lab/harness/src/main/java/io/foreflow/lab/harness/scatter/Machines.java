package io.foreflow.lab.harness.scatter;

import io.foreflow.common.model.NodeId;
import io.foreflow.common.tls.TlsFiles;
import io.foreflow.lab.harness.cluster.Places;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;

/** Deals a cluster's nodes out to lists of machines, in turn. Paths are relative to each machine's folder. */
final class Machines implements Places {
    private final String driver;
    private final List<String> controllers;
    private final List<String> switches;
    private final List<String> hosts;
    private final int racks;
    private int nextPort;

    Machines(
            String driver,
            List<String> controllers,
            List<String> switches,
            List<String> hosts,
            int racks,
            int firstPort) {
        this.driver = driver;
        this.controllers = controllers;
        this.switches = switches;
        this.hosts = hosts;
        this.racks = racks;
        this.nextPort = firstPort;
    }

    /** No two nodes get the same port, so any of them can share a machine. */
    @Override
    public int port() {
        return nextPort++;
    }

    @Override
    public String machineOf(NodeId node) {
        return switch (node.role()) {
            case OPERATOR -> driver;
            case CONTROLLER -> controllers.get(node.index() % controllers.size());
            case LEAF -> switches.get(node.index() % switches.size());
            case SPINE -> switches.get((racks + node.index()) % switches.size());
            case AGENT, RELAY -> hosts.get(node.index() % hosts.size());
        };
    }

    @Override
    public String loopback(int third, int fourth) {
        return "127.99." + third + "." + fourth;
    }

    @Override
    public Path directory(String path) {
        return Path.of("data", path);
    }

    @Override
    public Path bulkDirectory(String path) {
        return directory(path);
    }

    @Override
    public Optional<TlsFiles> tls(NodeId node) {
        return Optional.of(TlsFiles.in(Path.of("certs"), node.toString()));
    }
}
