package io.foreflow.hook.door;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.foreflow.hook.protocol.Offer;
import io.foreflow.linux.Libc;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes up the {@link Offer} of one hook in each pod. It changes no file of a pod's, so they may be mounted read-only. */
public final class Offers implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(Offers.class);
    private static final Path DESCRIPTORS = Path.of("/proc/self/fd");
    private static final long LOOK_MILLIS = 200;
    private static final int FILE_TYPE = 0170000;
    private static final int FIFO = 0010000;

    /** What a name stood for at one moment. A pod could put a link there, to another pod's pipe or to a file of the agent's. */
    private record Pinned(int descriptor) implements AutoCloseable {
        Pinned(Path path) {
            this(Libc.open(path.toString(), Libc.O_PATH | Libc.O_NOFOLLOW | Libc.O_CLOEXEC));
        }

        /** Its name among the process's descriptors. */
        Path asPipe() throws IOException {
            if ((attribute("unix:mode") & FILE_TYPE) != FIFO) {
                throw new IOException("it is no pipe");
            }
            return DESCRIPTORS.resolve(Integer.toString(descriptor));
        }

        int attribute(String name) throws IOException {
            return (Integer) Files.getAttribute(DESCRIPTORS.resolve(Integer.toString(descriptor)), name);
        }

        @Override
        public void close() {
            Libc.close(descriptor);
        }
    }

    private final Supplier<List<Path>> directories;
    private final Function<Path, HookDoor.Terms> terms;
    private final Map<Path, HookLink> links = new HashMap<>();
    private final ScheduledExecutorService visitor =
            Executors.newSingleThreadScheduledExecutor(task -> HookLink.thread("hook-offers", task));

    /** Starts looking in the directories that are listed at each moment, which are one for each pod. */
    public Offers(Supplier<List<Path>> directories, HookDoor.Terms terms) {
        this(directories, directory -> terms);
    }

    /** The same, with terms for each directory. They are asked for off the loop. */
    public Offers(Supplier<List<Path>> directories, Function<Path, HookDoor.Terms> terms) {
        this.directories = directories;
        this.terms = terms;
        visitor.scheduleWithFixedDelay(this::look, 0, LOOK_MILLIS, TimeUnit.MILLISECONDS);
    }

    private synchronized void look() {

        links.values().removeIf(HookLink::isOver);
        for (Path directory : visitor.isShutdown() ? List.<Path>of() : directories.get()) {
            try {
                if (!links.containsKey(directory) && Files.exists(directory.resolve(Offer.ORDERS), NOFOLLOW_LINKS)) {
                    links.put(directory, accept(directory));
                }
            } catch (IOException | RuntimeException e) {
                LOG.debug("No hook can be met in {}", directory, e);
            }
        }
    }

    private HookLink accept(Path directory) throws IOException {
        try (Pinned orders = new Pinned(directory.resolve(Offer.ORDERS));
                Pinned events = new Pinned(directory.resolve(Offer.EVENTS))) {
            int uid = events.attribute("unix:uid");
            HookDoor.Terms own = terms.apply(directory);
            return HookLink.start(Invitation.open(events.asPipe(), orders.asPipe(), List.of()), uid, own);
        }
    }

    /** Every hook lets go at once. */
    @Override
    public synchronized void close() {
        visitor.shutdown();
        links.values().forEach(HookLink::close);
    }
}
