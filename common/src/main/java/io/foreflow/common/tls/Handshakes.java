package io.foreflow.common.tls;

import io.netty.channel.Channel;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.util.concurrent.BlockingDeque;
import java.util.concurrent.Executor;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.LinkedBlockingDeque;

/**
 * Computes TLS handshakes away from the event loops. One takes milliseconds, so a rack's worth at once would cost
 * the leases that its loop also serves.
 *
 * <p>The newest goes first. When thousands arrive together, taking them in order would finish each just after its
 * receiver had given up.
 */
public final class Handshakes implements AutoCloseable {
    private final BlockingDeque<Runnable> waiting = new LinkedBlockingDeque<>();
    private final ExecutorService threads;

    public Handshakes(int threadCount) {
        threads = Executors.newFixedThreadPool(threadCount, new DefaultThreadFactory("handshakes", true));
    }

    public Executor of(Channel channel) {
        return step -> {
            waiting.push(() -> {
                if (channel.isActive()) {
                    step.run();
                }
            });
            threads.execute(() -> waiting.pop().run());
        };
    }

    @Override
    public void close() {
        threads.shutdownNow();
    }
}
