package io.foreflow.agent.server;

import io.foreflow.common.BadInputException;
import io.foreflow.common.net.Network;
import io.foreflow.common.settings.Scalars;
import io.foreflow.common.status.Reply;
import io.foreflow.common.status.StatusServer;
import io.netty.channel.EventLoop;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What an agent and the forwarder that stands in for it both offer on their status port. */
final class StatusPort {
    private static final Logger LOG = LoggerFactory.getLogger(StatusPort.class);

    private StatusPort() {}

    /** Never fails: traffic flows without the port, and without the token that operators' commands need. */
    static void open(
            StatusServer server, AgentConfig config, Network network, EventLoop loop, Drain drain, Problems problems) {
        Optional<Path> token = config.state()
                .filter(directory -> config.tls().isEmpty() && config.status().isPresent())
                .flatMap(directory -> problems.tolerate(
                        "Operators' commands are refused", new StateDirectory(directory)::ensureToken));
        server.json("/api/problems", Runnable::run, problems::list)
                .json("/api/cut", loop, drain::cut)
                .action("/api/drain", loop, query -> {
                    Duration limit = parameter(query, "limit", Duration.class);
                    LOG.info("An operator has asked for a drain, within {}", Scalars.format(limit));
                    drain.begin(limit.toNanos());
                    return Reply.text(Reply.OK, "draining");
                });
        problems.keepTrying("There is no status port", () -> server.listen(config.status(), network, token));
    }

    static <T> T parameter(Map<String, String> query, String name, Class<T> type) {
        try {
            return type.cast(Scalars.parse(type, query.getOrDefault(name, "")));
        } catch (IllegalArgumentException e) {
            throw new BadInputException(name + ": " + e.getMessage(), e);
        }
    }
}
