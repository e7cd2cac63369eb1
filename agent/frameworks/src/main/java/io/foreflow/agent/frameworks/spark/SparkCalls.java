package io.foreflow.agent.frameworks.spark;

import static java.nio.file.LinkOption.NOFOLLOW_LINKS;

import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.Recent;
import io.foreflow.agent.frameworks.files.Deployment;
import io.foreflow.agent.frameworks.files.IndexedOutput;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import io.netty.buffer.Unpooled;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.function.Consumer;

/** Tells the catalogue and the applications' reducers of the calls that a Spark server has accepted. */
final class SparkCalls implements Calls {
    private static final int OWNERS_MAX = 4096;

    private final Deployment deployment;
    private final Catalog catalog;
    private final Applications applications;
    private final ShuffleNames shuffles;
    /** By an executor's directory. */
    private final Map<Path, OptionalInt> owners = new Recent<>(OWNERS_MAX);

    private long unresolvedBlocks;

    SparkCalls(Deployment deployment, Catalog catalog, Applications applications, ShuffleNames shuffles) {
        this.deployment = deployment;
        this.catalog = catalog;
        this.applications = applications;
        this.shuffles = shuffles;
    }

    @Override
    public void accepted(byte[] call) {
        Call decoded = Messages.call(Unpooled.wrappedBuffer(call));
        if (decoded instanceof Call.FinalizeMerge merge) {
            applications.reducersOf(merge.application()).merged(merge.shuffle());
        } else if (decoded instanceof Call.Register register) {
            applications.reducersOf(register.executor().application()).registered();
            catalog.registered(register.executor(), register.directories(), register.subdirectories());
        }
    }

    @Override
    public Optional<Opening> opening(byte[] call, OptionalInt owner) {
        return openOf(call).map(open -> new SparkOpening(open, owner));
    }

    /** Takes every call for this application's, whichever it names. */
    Calls asOnlyOf(String application) {
        return new Calls() {
            @Override
            public void accepted(byte[] call) {}

            @Override
            public Optional<Opening> opening(byte[] call, OptionalInt owner) {
                return openOf(call)
                        .map(open -> new Call.Open(
                                new ExecutorId(application, open.writer().executor()), open.chunks()))
                        .map(open -> new SparkOpening(open, owner));
            }
        };
    }

    private static Optional<Call.Open> openOf(byte[] call) {
        return Messages.call(Unpooled.wrappedBuffer(call)) instanceof Call.Open open
                ? Optional.of(open)
                : Optional.empty();
    }

    private void served(Call.Open open) {
        applications
                .reducersOf(open.writer().application())
                .served(
                        catalog.layout.isOfPods() ? open.writer().executor() : "",
                        open.shuffle(),
                        open.range(),
                        open.spansMaps(),
                        System.nanoTime());
    }

    long unresolvedBlocks() {
        return unresolvedBlocks;
    }

    /** Of a call that the shuffle service itself has told of. */
    Opening opening(Call.Open open) {
        return new SparkOpening(open, OptionalInt.empty());
    }

    /** A call's blocks are all one executor's, so one of its directories speaks for them. */
    private void ownerOf(Block block, Consumer<OptionalInt> then) {
        Path subdirectory = Objects.requireNonNull(
                ((IndexedOutput) block.output()).dataFile().getParent());
        Path directory = Objects.requireNonNull(subdirectory.getParent());
        Deployment.lookUp(
                owners.containsKey(directory)
                        ? List.of()
                        : List.of(deployment.disks().get(block.output().disk())),
                disk -> readOwner(directory),
                (disk, owner) -> owner.ifPresent(uid -> owners.put(directory, owner)),
                () -> then.accept(owners.getOrDefault(directory, OptionalInt.empty())));
    }

    private static OptionalInt readOwner(Path directory) {
        try {
            return OptionalInt.of((Integer) Files.getAttribute(directory, "unix:uid", NOFOLLOW_LINKS));
        } catch (IOException e) {
            return OptionalInt.empty();
        }
    }

    private final class SparkOpening implements Opening {
        private final Call.Open open;
        private final OptionalInt owner;

        SparkOpening(Call.Open open, OptionalInt owner) {
            this.open = open;
            this.owner = owner;
        }

        @Override
        public Shuffle shuffle() {
            return shuffles.of(open.writer().application(), open.shuffle());
        }

        @Override
        public String writer() {
            return open.writer().executor();
        }

        @Override
        public int blocks() {
            return open.chunks().size();
        }

        @Override
        public void resolve(Consumer<List<Block>> then) {
            // A server's word counts before its files are read, as they are then known to be fetched from a hooked
            // server.
            if (owner.isEmpty()) {
                served(open);
            }
            recall(blocks -> {
                if (blocks.isEmpty()) {
                    unresolvedBlocks += blocks();
                } else if (owner.isPresent()) {
                    served(open);
                }
                then.accept(blocks);
            });
        }

        @Override
        public void recall(Consumer<List<Block>> then) {
            catalog.resolve(open, blocks -> {
                if (blocks.isEmpty() || owner.isEmpty()) {
                    then.accept(blocks);
                } else {
                    ownerOf(blocks.get(0), actual -> then.accept(actual.equals(owner) ? blocks : List.of()));
                }
            });
        }
    }
}
