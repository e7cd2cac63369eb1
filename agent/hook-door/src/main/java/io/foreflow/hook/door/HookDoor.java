package io.foreflow.hook.door;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.foreflow.hook.protocol.Door;
import java.io.IOException;
import java.nio.file.DirectoryIteratorException;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Objects;
import java.util.Optional;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Answers the knocks of hooks. Any local user may knock, since an executor's hook runs as its job's user. */
public final class HookDoor implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(HookDoor.class);

    /** Users can leave what the agent cannot delete. A look goes through all of it, and later ones are left out to keep to this. */
    private static final int ENTRIES_PER_LOOK = 8192;

    /** Hooks knock soon after an agent's start, and later only as their own JVMs start, which takes seconds. */
    private static final long EAGER_LOOK_MILLIS = 20;

    private static final int EAGER_LOOKS = 25;
    private static final long LOOK_MILLIS = 250;
    private static final Pattern NAME = Pattern.compile("[0-9a-f-]{36}");

    /** The one thread that reads and writes every hook's pipes. Its tasks should take turns with its timers. */
    public interface Loop {
        /** Safe from any thread. The task is short, and should not wait behind reads. */
        void execute(Runnable task);

        /** Runs {@code read} again and again while the descriptor has something to read or it returns true, and perhaps otherwise. Returns what ends that. */
        Runnable whileReadable(int descriptor, BooleanSupplier read);
    }

    /**
     * How the agent meets every hook.
     *
     * @param quiet a client that has heard nothing for so long gets a sign of life, lest its job's timeout be reached
     * @param limit no request is held for longer
     * @param loop runs {@code onHook}, and all of each listener's methods
     */
    public record Terms(Duration quiet, Duration limit, Loop loop, Function<HookLink, HookListener> onHook) {}

    private final Path door;
    private final Terms terms;
    private final Places<HookLink> links = new Places<>();
    private final ScheduledExecutorService porter =
            Executors.newSingleThreadScheduledExecutor(task -> HookLink.thread("hook-door", task));
    private Claim claim;
    private long owedEntries;
    private String lastTrouble = "";
    private volatile Optional<String> whyLost = Optional.empty();

    private HookDoor(Claim claim, Terms terms) {
        this.door = claim.door();
        this.claim = claim;
        this.terms = terms;
    }

    /**
     * Makes what is missing of the directory, now and whenever it is taken away. It fails if another agent has the door, or
     * another user owns it.
     */
    public static HookDoor open(Path directory, Terms terms) throws IOException {
        HookDoor opened = new HookDoor(Claim.on(directory), terms);
        opened.porter.scheduleWithFixedDelay(opened::look, 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
        for (int look = 1; look <= EAGER_LOOKS; look++) {
            opened.porter.schedule(opened::look, look * EAGER_LOOK_MILLIS, TimeUnit.MILLISECONDS);
        }
        return opened;
    }

    /** Why no further hook can come in, while that is so. Safe from any thread. */
    public Optional<String> problem() {
        return whyLost;
    }

    private synchronized void look() {

        links.removeIf(HookLink::isOver);
        if (porter.isShutdown() || !isClaimed()) {
            return;
        }
        owedEntries = Math.max(0, owedEntries - ENTRIES_PER_LOOK);
        if (owedEntries > 0) {
            return;
        }
        try (DirectoryStream<Path> entries = Files.newDirectoryStream(door.resolve(Door.KNOCKS))) {
            for (Path knock : entries) {
                if (porter.isShutdown()) {
                    return;
                }
                owedEntries++;
                try {
                    answer(knock);
                } catch (IOException | RuntimeException e) {
                    complain(e);
                }
            }
        } catch (IOException | DirectoryIteratorException e) {
            complain(e);
        }
    }

    private boolean isClaimed() {
        try {
            if (!claim.holds()) {
                claim.close();
                claim = Claim.on(Objects.requireNonNull(door.getParent()));
                lastTrouble = "";
                LOG.warn("{} was deleted or replaced, and has been made again", door);
            }
            whyLost = Optional.empty();
            return true;
        } catch (IOException | RuntimeException e) {
            whyLost = Optional.of("cannot make " + door + " again: " + e);
            complain(e);
            return false;
        }
    }

    private void answer(Path knock) throws IOException {
        String name = knock.getFileName().toString();
        if (!NAME.matcher(name).matches()
                || !Files.isSymbolicLink(knock)
                || !Files.readSymbolicLink(knock).equals(knock.getFileName())) {
            knock.toFile().delete();
            return;
        }
        int uid = (Integer) Files.getAttribute(knock, "unix:uid", NOFOLLOW_LINKS);
        if (links.makeRoom(uid, HookLink::close)) {
            links.add(uid, HookLink.start(Invitation.make(door, name), uid, terms));
            Files.deleteIfExists(knock);
        }
    }

    private void complain(Exception trouble) {
        if (!lastTrouble.equals(trouble.getClass().getName())) {
            lastTrouble = trouble.getClass().getName();
            LOG.warn("Cannot answer hooks at {}: {}", door, trouble.toString());
        }
    }

    /** Every hook lets go at once. */
    @Override
    public void close() throws IOException {
        porter.shutdown();
        synchronized (this) {
            links.forEach(HookLink::close);
            claim.close();
        }
    }
}
