package io.foreflow.agent.supervisor;

import io.foreflow.agent.proxy.Forwarder;
import io.foreflow.agent.server.Agent;
import io.foreflow.agent.server.AgentConfig;
import io.foreflow.agent.tunnel.LeafLink;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Spool;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.SettingsFile;
import io.netty.channel.EventLoop;
import java.io.IOException;
import java.nio.file.Path;
import java.util.concurrent.TimeUnit;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The process that a {@link Supervisor} starts. It binds nothing until a byte comes on standard input, and ends when that
 * input does, so that it never outlives its supervisor and keeps the ports from the next. Its event loop writes a byte to
 * standard output as a heartbeat.
 */
public final class Worker {
    static final int BAD_INPUT = 2;
    static final long BEAT_MILLIS = 100;
    /** No text that the JVM itself prints has this byte. */
    static final int BEAT = 0;

    private static final Logger LOG = LoggerFactory.getLogger(Worker.class);

    private Worker() {}

    /** Takes a {@link WorkerRole} and the agent's settings file. */
    public static void main(String[] args) {
        Spool.installForLog();
        try {
            work(
                    WorkerRole.valueOf(args[0]),
                    SettingsFile.read(Path.of(args[1]), AgentConfig.class).value());
            System.exit(0);
        } catch (BadInputException e) {
            System.err.println("foreflow: " + e.getMessage());
            System.exit(BAD_INPUT);
        } catch (RuntimeException | Error e) {
            LOG.error("Failed", e);
            System.exit(1);
        }
    }

    private static void work(WorkerRole duty, AgentConfig config) {
        if (duty == WorkerRole.AGENT) {
            Agent agent = new Agent(config);
            awaitCue();
            agent.start();
            beatFrom(agent.loop());
            agent.stopped().join();
        } else {
            Topology topology =
                    SettingsFile.read(config.topology(), Topology.class).value();
            Network network = Network.of(config.tls());
            Forwarder forwarder =
                    new Forwarder(config.gateway(), topology, config.host(), network, LeafLink.over(network));
            awaitCue();
            forwarder.start(config.status());
            LOG.warn("Serving host {} by plain forwarding", config.host());
            beatFrom(forwarder.loop());
            forwarder.loop().terminationFuture().awaitUninterruptibly();
        }
    }

    private static void beatFrom(EventLoop loop) {
        loop.scheduleWithFixedDelay(
                () -> {
                    System.out.write(BEAT);
                    System.out.flush();
                },
                0,
                BEAT_MILLIS,
                TimeUnit.MILLISECONDS);
    }

    private static void awaitCue() {
        readOrExit();
        Thread orphaned = new Thread(Worker::readOrExit, "supervisor-watch");
        orphaned.setDaemon(true);
        orphaned.start();
    }

    private static void readOrExit() {
        try {
            if (System.in.read() >= 0) {
                return;
            }
        } catch (IOException e) {
            LOG.debug("Lost the supervisor: {}", e.toString());
        }
        System.exit(0);
    }
}
