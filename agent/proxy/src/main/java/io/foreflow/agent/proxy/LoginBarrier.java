package io.foreflow.agent.proxy;

import io.netty.channel.unix.FileDescriptor;
import java.io.IOException;
import java.net.ConnectException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.time.Duration;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Keeps this host's executors from connecting to one port while its server is down. When an executor asks where its neighbours'
 * files are, Spark counts a failed login against the task, and the fourth aborts the job. It takes a failure to connect for a
 * failed fetch, as it would without the agent. The gateway's loop owns it.
 */
final class LoginBarrier {
    /** One login fails within 20 s, and Spark gives the next attempt 120 s to connect. A later login raises it again. */
    private static final Duration LIMIT = Duration.ofMinutes(3);

    private static final long PROBE_MILLIS = 200;
    /** A new deaf socket takes no client at first. */
    private static final long NEW_SOCKET_MILLIS = 25;

    private static final Logger LOG = LoggerFactory.getLogger(LoginBarrier.class);

    private final int port;
    private final FileDescriptor listener;
    private final InetSocketAddress server;
    private final BarredAddresses barred;
    private final Sockets sockets;
    private @Nullable DeafSocket deaf;
    private long untilNanos;
    private boolean probing;
    private boolean left;
    private long failures;

    LoginBarrier(int port, FileDescriptor listener, InetSocketAddress server, BarredAddresses barred, Sockets sockets) {
        this.port = port;
        this.listener = listener;
        this.server = server;
        this.barred = barred;
        this.sockets = sockets;
    }

    /** Raises it again if an earlier process had it up, and the server is still down. */
    void resume() {
        if (!barred.at(port).isEmpty()) {
            renew();
        }
    }

    /** Is called again and again while a login from that address waits for the server. */
    void raiseFor(InetAddress client) {
        barred.add(port, client);
        renew();
    }

    /** Lowers it, and leaves its addresses to the next process. It must be the last call. */
    void leave() {
        left = true;
        lower();
    }

    private void renew() {
        untilNanos = System.nanoTime() + LIMIT.toNanos();
        if (!probing) {
            probing = true;
            probe();
        }
    }

    /** Whatever leaves the server's state in doubt, such as a lack of descriptors, ends the barrier too. */
    private void probe() {
        if (left) {
            return;
        }
        try {
            sockets.connectToServer(server, attempt -> {
                if (!left && attempt.cause() instanceof ConnectException && System.nanoTime() - untilNanos < 0) {
                    sockets.loop().schedule(this::probe, raise(), TimeUnit.MILLISECONDS);
                } else {
                    end();
                    if (attempt.isSuccess()) {
                        attempt.channel().close();
                    }
                }
            });
        } catch (RuntimeException e) {
            end();
        }
    }

    /** A pause of this process closes the socket too. Returns the milliseconds until the next probe. */
    private long raise() {
        try {
            if (deaf == null || !deaf.isOpen()) {
                deaf = DeafSocket.beside(listener, LIMIT, sockets.loop());
                LOG.warn("Clients from this host cannot connect until {} is back", server);
            }
            for (InetAddress client : barred.at(port)) {
                if (!deaf.take(client)) {
                    return NEW_SOCKET_MILLIS;
                }
            }
        } catch (IOException | RuntimeException e) {
            if (Long.bitCount(++failures) == 1) {
                LOG.warn("Logins from this host will fail until {} is back: {}", server, e.toString());
            }
        }
        return PROBE_MILLIS;
    }

    private void end() {
        probing = false;
        lower();
        if (!left) {
            barred.clear(port);
        }
    }

    private void lower() {
        if (deaf != null) {
            deaf.close();
        }
    }
}
