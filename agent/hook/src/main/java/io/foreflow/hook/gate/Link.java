package io.foreflow.hook.gate;

import io.foreflow.hook.protocol.Inbox;
import io.foreflow.hook.protocol.Knock;
import io.foreflow.hook.protocol.Offer;
import io.foreflow.hook.protocol.OrderCodec;
import io.foreflow.hook.protocol.Pipes;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Paths;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The hook's three threads. One finds an agent and keeps its lease, and never touches a pipe, so no agent can stop it. The
 * other two wait on the pipes, and last as long as that agent does.
 */
public final class Link {

    private static final long RETRY_MILLIS = 50;

    /** With nothing to enforce, it only has to notice an agent that has fallen silent. */
    private static final long REST_NANOS = TimeUnit.SECONDS.toNanos(1);

    /** Each try has a new name, which would make a lasting cause seem new. */
    private static final Pattern KNOCK = Pattern.compile("(?<=knocks/|pipes/)[0-9a-f-]{36}");

    private final Book book;
    private final String directory;
    private final Consumer<String> log;
    private String lastTrouble = "";

    private interface Work {
        void run() throws IOException, InterruptedException;
    }

    private Link(Book book, String directory, Consumer<String> log) {
        this.book = book;
        this.directory = directory;
        this.log = log;
    }

    public static void start(Book book, String directory, Consumer<String> log) {
        startThread("foreflow-hook", new Link(book, directory, log)::run);
    }

    private void run() {
        while (true) {
            try {
                Thread.sleep(RETRY_MILLIS);
                try (Pipes pipes = connect()) {
                    complain("the agent has gone, so nothing is held: " + serve(pipes));
                }
            } catch (Throwable e) {
                complain("lost the agent: " + e);
            }
        }
    }

    private Pipes connect() throws InterruptedException {
        Consumer<IOException> refused = refusal -> complain(
                "cannot meet an agent: " + KNOCK.matcher(refusal.toString()).replaceAll("*"));
        return directory.startsWith(Offer.PREFIX)
                ? Offer.connect(
                        Paths.get(directory.substring(Offer.PREFIX.length())),
                        System.getenv().getOrDefault("SPARK_APPLICATION_ID", "none"),
                        refused)
                : Knock.connect(Paths.get(directory), refused);
    }

    /** Returns why it ended. */
    private String serve(Pipes pipes) throws IOException {
        AtomicReference<@Nullable String> ending = new AtomicReference<>();
        Session session = new Session(book, pid());
        try {
            start("foreflow-hook-writer", ending, () -> session.writeTo(pipes.out()));
            start("foreflow-hook-reader", ending, () -> read(pipes, session));
            while (session.isAlive()) {
                long lookedNanos = book.clockNanos.getAsLong();
                book.enforceLease();
                LockSupport.parkNanos(
                        book.mayEnforcerSleep()
                                ? REST_NANOS
                                : book.lease().untilLookNanos(lookedNanos, book.clockNanos.getAsLong()));
                // A server may interrupt all threads, and parking would then never wait again.
                Thread.interrupted();
                String why = ending.get();
                if (why != null) {
                    return why;
                }
            }
            return "it has stopped reading or renewing";
        } finally {
            session.end();
        }
    }

    private static void read(Pipes pipes, Session session) throws IOException {
        Inbox inbox = Inbox.ofOrders(pipes.in());
        while (true) {
            for (ByteBuffer frame : inbox.next()) {
                OrderCodec.decode(frame, session);
            }
        }
    }

    public static long pid() throws IOException {
        return Long.parseLong(Files.readSymbolicLink(Paths.get("/proc/self")).toString());
    }

    private void complain(String trouble) {
        if (!trouble.equals(lastTrouble)) {
            lastTrouble = trouble;
            log.accept(trouble);
        }
    }

    private void start(String name, AtomicReference<@Nullable String> ending, Work work) {
        startThread(name, () -> {
            try {
                work.run();
            } catch (Throwable e) {
                ending.compareAndSet(null, e.toString());
            }
            book.wakeEnforcer();
        });
    }

    private static void startThread(String name, Runnable task) {
        newThread(name, task).start();
    }

    /** One that neither keeps the server alive nor can end it. */
    public static Thread newThread(String name, Runnable task) {
        Thread thread = new Thread(task, name);
        thread.setDaemon(true);
        // A NodeManager's own handler halts the JVM on an Error.
        thread.setUncaughtExceptionHandler((dead, cause) -> {});
        return thread;
    }
}
