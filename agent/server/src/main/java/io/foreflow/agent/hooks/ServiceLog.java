package io.foreflow.agent.hooks;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.foreflow.agent.frameworks.Allowance;
import io.foreflow.agent.frameworks.spark.SentLines;
import io.foreflow.common.Chores;
import io.foreflow.hook.protocol.OrderCodec;
import io.foreflow.hook.protocol.Outbox;
import it.unimi.dsi.fastutil.longs.LongLinkedOpenHashSet;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * Stands in for a hook where Spark's shuffle service has none, by following the service's log. Each line becomes what a hook
 * would say of a block that it did not hold. The log shows no request, so nothing can be held, timed or steered. See
 * journal/no-jar.md.
 */
public final class ServiceLog {
    /** A line names only a file, and the executors' logs must first have said whose that is. */
    private static final long START_MILLIS = 500;

    private static final long POLL_MILLIS = 10;

    /** For lines whose files are being looked for, and about 30,000 of those from before the agent's start. */
    private static final long HEAP_BYTES = 8_000_000;

    /** No line says that a client has gone, and each takes some of that heap. */
    private static final int CLIENTS_MAX = 1000;

    static final InetSocketAddress NO_SOCKET = new InetSocketAddress(0);

    /** {@code blocks} are those that the file has named since the agent started. */
    public record Status(String file, long blocks) {}

    private final Path file;
    private final Hooks hooks;

    /** The reading thread's. What comes before is from before the agent's start. */
    private boolean caughtUp;

    private volatile Optional<String> problem = Optional.empty();

    // The loop's.
    final Hook hook;
    private final LongLinkedOpenHashSet clients = new LongLinkedOpenHashSet();
    private long blocks;

    public ServiceLog(Path file, Hooks hooks) {
        this.file = file;
        this.hooks = hooks;
        // An outbox with no room drops every order.
        this.hook = new Hook(
                hooks,
                new OrderCodec(new Outbox(0)),
                0,
                true,
                new Allowance(HEAP_BYTES),
                hooks.session.adapter()::callsOf);
    }

    /** From now until the process ends. */
    public void follow() {
        RollingLog log = new RollingLog(file);
        Chores.repeat(
                Chores.thread("service-log"),
                START_MILLIS,
                POLL_MILLIS,
                "Reading the service's log",
                () -> catchUp(log));
    }

    /** Whether the agent goes by it. A service's own hook says more, and both together would count each block twice. */
    public boolean isInUse() {
        return hooks.status().servers().stream()
                .noneMatch(server -> server.trusted()
                        && !server.isAside()
                        && server.serving().stream().anyMatch(name -> name.startsWith("spark ")));
    }

    public Status status() {
        return new Status(file.toString(), blocks);
    }

    /** Safe from any thread. */
    public Optional<String> problem() {
        return problem;
    }

    /** It waits for the loop to take each batch. */
    private void catchUp(RollingLog log) {
        try {
            for (List<String> text = log.read(); !text.isEmpty(); text = log.read()) {
                List<SentLines.Line> lines = text.stream()
                        .flatMap(line -> SentLines.parse(line).stream())
                        .toList();
                CompletableFuture.runAsync(() -> tell(lines), hooks.timers).join();
            }
            problem = Optional.empty();
        } catch (IOException e) {
            problem = Optional.of(e.toString());
        }
        if (!caughtUp) {
            caughtUp = true;
            CompletableFuture.runAsync(hook::replayed, hooks.timers).join();
        }
    }

    void tell(List<SentLines.Line> lines) {
        if (isInUse()) {
            lines.forEach(this::tell);
            hook.batchEnded();
        }
    }

    private void tell(SentLines.Line line) {
        if (!hook.hasReplayed()) {
            hook.sentEarlier(SentLines.FRAMEWORK, 0, 1, line.call().getBytes(UTF_8));
            return;
        }
        long connection = line.client().hashCode();
        long stream = blocks++;
        if (clients.addAndMoveToLast(connection) && clients.size() > CLIENTS_MAX) {
            hook.disconnected(clients.removeFirstLong());
        }
        hook.connected(connection, SentLines.FRAMEWORK, NO_SOCKET, new InetSocketAddress(line.client(), 0));
        hook.opened(connection, stream, 1, 1, 0, line.call().getBytes(UTF_8));
        hook.answered(stream, 0, line.sizeBytes());
        hook.ended(stream);
    }
}
