package io.foreflow.protocol.roster;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.foreflow.common.BadInputException;
import io.foreflow.common.Chores;
import io.foreflow.common.model.HadoopRacks;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.Network;
import io.foreflow.common.net.ThisMachine;
import io.foreflow.common.settings.Address;
import io.foreflow.common.tls.Certificates;
import io.foreflow.common.tls.NodeKey;
import io.foreflow.wire.roster.Claim;
import io.foreflow.wire.roster.RosterQuestion;
import io.netty.util.concurrent.DefaultThreadFactory;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ArrayBlockingQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.ThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** A host's side of joining. Asking again and again also keeps it in service, renews its certificate and tells it of other hosts. */
public final class Enrolment {
    private static final Duration RETRY_MAX = Duration.ofSeconds(5);
    private static final int NO_NUMBER = Integer.MAX_VALUE;
    private static final Logger LOG = LoggerFactory.getLogger(Enrolment.class);

    private final JoinSettings settings;
    private final List<Address> controllers;
    private final BiFunction<String, String, Optional<String>> racks;
    private final JoinedFiles files;
    private final RosterClient client;

    /** So that a disk which hangs or is full does not have the host retired. Only the newest copy waits. */
    private final Executor saver = new ThreadPoolExecutor(
            0,
            1,
            1,
            TimeUnit.MINUTES,
            new ArrayBlockingQueue<>(1),
            new DefaultThreadFactory("roster-copy", true),
            new ThreadPoolExecutor.DiscardOldestPolicy());

    private final Runnable saving = Chores.guarded("Keeping a copy of the roster", this::saveNewest);
    private volatile Roster newest = Roster.EMPTY;
    private Optional<Claim> claim = Optional.empty();
    /** What the copy on disk is known to hold. */
    private volatile Roster saved;

    private Roster followed;
    private int host;

    /** @param racks gives the rack of a name and an address, if the settings have none */
    public Enrolment(
            JoinSettings settings,
            Path state,
            List<Address> controllers,
            BiFunction<String, String, Optional<String>> racks) {
        this.settings = settings;
        this.controllers = controllers;
        this.racks = racks;
        this.files = settings.filesIn(state);
        this.followed = files.loadRoster();
        this.saved = followed;
        this.client = new RosterClient(controllers, followed);
    }

    /** Returns the topology to start with: at once if this host has joined before, and otherwise once a leader has taken it. */
    public Topology join() throws InterruptedException {
        String lastCause = "";
        for (long millis = 250; !hasJoined(); millis = Math.min(2 * millis, RETRY_MAX.toMillis())) {
            try {
                if (host == NO_NUMBER) {
                    ask(settings.readCredentials());
                } else {
                    askAsMember(Certificates.read(files.tls()));
                }
                followed = client.roster();
            } catch (IOException e) {
                if (!lastCause.equals(e.getMessage())) {
                    lastCause = String.valueOf(e.getMessage());
                    LOG.warn("Waiting to join: {}", lastCause);
                }
                Thread.sleep(ThreadLocalRandom.current().nextLong(millis / 2, millis));
            }
        }
        return followed.topology();
    }

    /**
     * Both listeners are called on a thread of their own.
     *
     * @param restart is called if this host gets another number, or if numbers mean other racks than they did
     */
    public RosterWatch follow(Network network, Consumer<Topology> changed, Runnable restart) {
        return new RosterWatch(
                        network, client, () -> keepUp(network.certificates().orElseThrow(), changed, restart))
                .start();
    }

    private void keepUp(Certificates own, Consumer<Topology> changed, Runnable restart) throws IOException {
        askAsMember(own);
        Roster next = client.roster();
        boolean differs = !next.equals(followed);
        if (next.objectionTo(own.own()).isPresent() || (differs && !keepsRacks(next))) {
            files.save(next, "");
            LOG.warn("Stopping, to be started again: the roster now numbers this host, or the racks, differently");
            restart.run();
            return;
        }
        if (!next.equals(saved)) {
            newest = next;
            saver.execute(saving);
        }
        if (differs) {
            changed.accept(next.topology());
            followed = next;
        }
    }

    private void saveNewest() {
        Roster roster = newest;
        files.save(roster, "");
        saved = roster;
    }

    private boolean hasJoined() {
        host = files.findNumber().orElse(NO_NUMBER);
        return host < followed.members().size();
    }

    /** It may not, once the log has gone back. */
    private boolean keepsRacks(Roster next) {
        return next.members().size() >= followed.members().size()
                && followed.members().stream()
                        .allMatch(
                                member -> next.members().get(member.getNumber()).getRack() == member.getRack());
    }

    /** A host that was long away may have a certificate which has expired, or whose authority has gone. */
    private void askAsMember(Certificates own) throws IOException {
        try {
            ask(own);
        } catch (IOException asMember) {
            try {
                ask(settings.readCredentials());
            } catch (IOException | BadInputException asNewcomer) {
                throw asMember;
            }
        }
    }

    private void ask(Certificates as) throws IOException {
        if (claim.isEmpty()) {
            claim = Optional.of(describe());
        }
        String certificate = client.ask(as, RosterQuestion.newBuilder().setClaim(claim.get()));
        if (!certificate.isEmpty()) {
            files.save(client.roster(), certificate);
        }
    }

    private Claim describe() throws IOException {
        String name = files.name();
        String address =
                settings.address().isPresent() ? settings.address().get() : ThisMachine.addressOf(name, controllers);
        NodeKey key = files.key();
        return Claim.newBuilder()
                .setName(name)
                .setAddress(address)
                .setRackName(
                        settings.rack().or(() -> racks.apply(name, address)).orElse(HadoopRacks.DEFAULT))
                .setPublicKey(ByteString.copyFrom(key.publicKey().getEncoded()))
                .setSignature(ByteString.copyFrom(key.sign(name.getBytes(UTF_8))))
                .build();
    }
}
