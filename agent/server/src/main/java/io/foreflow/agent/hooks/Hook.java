package io.foreflow.agent.hooks;

import io.foreflow.agent.frameworks.Allowance;
import io.foreflow.agent.frameworks.Calls;
import io.foreflow.agent.frameworks.files.Shares;
import io.foreflow.agent.session.Failures;
import io.foreflow.agent.session.Mode;
import io.foreflow.agent.session.ServedConnection;
import io.foreflow.agent.session.ServedStream;
import io.foreflow.agent.session.Session;
import io.foreflow.agent.tables.DataNode;
import io.foreflow.common.model.Block;
import io.foreflow.common.model.Shuffle;
import io.foreflow.hook.door.HookListener;
import io.foreflow.hook.protocol.BlockCall;
import io.foreflow.hook.protocol.Orders;
import io.foreflow.hook.protocol.TaskHooks;
import it.unimi.dsi.fastutil.longs.Long2ObjectMap;
import it.unimi.dsi.fastutil.longs.Long2ObjectOpenHashMap;
import it.unimi.dsi.fastutil.longs.LongOpenHashSet;
import it.unimi.dsi.fastutil.longs.LongSet;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.OptionalInt;
import java.util.Set;
import java.util.function.Function;
import java.util.function.LongConsumer;
import java.util.function.Predicate;

/**
 * Turns what one hook says into the session's events. In an executor the hook is a job's code, so nothing is taken on trust:
 * a stream that makes no sense, or finds no memory, is released whole and forgotten, which can cost only time.
 */
final class Hook implements HookListener {
    /** About what each takes of the heap. A chunk includes its request, and the scheduler's state for it. */
    private static final int CONNECTION_BYTES = 2000;

    private static final int STREAM_BYTES = 200;
    private static final int CHUNK_BYTES = 400;

    private static final long RETRY_NANOS = 500_000_000;

    private static final long IDLE_NANOS = 10_000_000_000L;
    private static final long ANSWER_BYTES_MAX = 1L << 40;

    private record Client(Calls calls, ServedConnection connection, HookedSocket socket, LongSet streams) {}

    /** Its memory is given back only when both the stream and the look for its files are over. */
    private final class Stream {
        final ServedStream served;
        final Client client;
        final String application;
        final long heapBytes;
        int users = 1;
        boolean wasLookedFor;

        Stream(ServedStream served, Client client, String application, long heapBytes) {
            this.application = application;
            this.served = served;
            this.client = client;
            this.heapBytes = heapBytes;
        }

        void end() {
            served.end();
            unuse();
        }

        void unuse() {
            if (--users == 0 && !closed) {
                shares.give(application, heapBytes);
                memory.give(heapBytes);
            }
        }
    }

    final int uid;
    final Orders orders;
    final HookState state;
    final ServerMarks marks;
    final Renewals renewals;

    private final Hooks hooks;
    private final Session session;
    private final Function<String, Optional<Calls>> callsOf;
    private final Allowance memory;

    /** Of that memory, since a client may open streams that it never uses. */
    private final Shares shares;
    /** Present unless the hook runs as a user whom shuffle servers run as. */
    private final OptionalInt guest;

    private final DataNode dataNode;
    private final Recovery recovery;
    private final FileWaits fileWaits;

    private final Set<Calls> served = new HashSet<>();
    private final Long2ObjectMap<Client> clients = new Long2ObjectOpenHashMap<>();
    private final Long2ObjectMap<Stream> streams = new Long2ObjectOpenHashMap<>();
    /** Of this batch. While nothing is held, most of them end within it, and need no order. */
    private final List<ServedStream> decided = new ArrayList<>();

    private long recentAnswers;
    private long takenNanos;
    private long heardNanos;
    private volatile boolean replayed;
    /** Whether it is known to be in the host's shuffle service, and not in an executor. */
    private boolean isService;

    private boolean steersTasks;
    private boolean isOfHdfs;
    private boolean hasDataNode;
    /** Why it can give no task the hook, which holds for as long as its server runs. */
    private Optional<String> tasksRefusal = Optional.empty();

    private boolean closed;
    private boolean inBatch;

    Hook(
            Hooks hooks,
            Orders orders,
            int uid,
            boolean trusted,
            Allowance memory,
            Function<String, Optional<Calls>> callsOf) {
        this.callsOf = callsOf;
        this.shares = new Shares(hooks.heapBytes, application -> {});
        this.dataNode = hooks.tables.dataNode(orders, uid, memory);
        this.hooks = hooks;
        this.marks = new ServerMarks(hooks.paths, orders::probe, hooks.timers::nanoTime);
        this.renewals = new Renewals(orders, hooks.paths);
        this.session = hooks.session;
        this.heardNanos = hooks.timers.nanoTime();
        this.orders = orders;
        this.uid = uid;
        this.state = new HookState(uid, trusted);
        this.guest = trusted ? OptionalInt.empty() : OptionalInt.of(uid);
        // A part, since all of it is given back when the hook leaves, and a DataNode's loads may outlast that.
        this.memory = memory.part(Long.MAX_VALUE);
        this.fileWaits = new FileWaits(hooks.timers);
        this.recovery = new Recovery(session, hooks.timers, this.memory, guest);
    }

    /** Until then it has no lease, and so holds nothing. */
    boolean hasReplayed() {
        return replayed;
    }

    /** Those since the last call, and a quarter of what it gave, since a batch may just miss a call. It is for one usual tick. */
    long takeRecentAnswers(long nowNanos) {
        long ticks = Math.min(nowNanos - takenNanos, Session.RESTING_TICK_NANOS) / Session.TICK_NANOS;
        long recent = recentAnswers / Math.max(1, ticks);
        takenNanos = nowNanos;
        recentAnswers = recent / 4;
        return recent;
    }

    long recentAnswers() {
        return recentAnswers;
    }

    boolean isSteeringTasks() {
        return steersTasks && tasksRefusal.isEmpty();
    }

    /** Until it has found a server, it may. */
    boolean mayServeShuffles() {
        return !isOfHdfs;
    }

    /** Whether its server has long had no request. */
    boolean isIdle(long nowNanos) {
        return streams.isEmpty() && nowNanos - heardNanos >= IDLE_NANOS;
    }

    boolean hasDataNode() {
        return hasDataNode;
    }

    int connections() {
        return clients.size();
    }

    @Override
    public void hello(int version, long pid) {
        state.hello(pid);
    }

    @Override
    public void release(String name) {
        state.release(name);
    }

    @Override
    public void serving(String framework, String version) {
        Optional<Calls> calls = callsOf.apply(framework);
        if (calls.isPresent()) {
            state.serving(framework, version);
            if (guest.isEmpty() && served.add(calls.get())) {
                calls.get().hooked(true);
                isService |= calls.get().reachOnlyServices();
                hooks.services.started();
            }
        } else if (HookStatus.isOfHdfs(framework)) {
            state.serving(framework, version);
        } else {
            state.stoodAside(framework, true, "the agent is not set to watch this framework's files");
        }
        isOfHdfs = state.status().isOfHdfs();
        hasDataNode |= framework.equals(BlockCall.FRAMEWORK);
    }

    @Override
    public void stoodAside(String framework, boolean wholly, String why) {
        if (framework.equals(TaskHooks.FRAMEWORK)) {
            hooks.unsteeredTasks.heard(why, hooks.timers.nanoTime());
            tasksRefusal = wholly ? Optional.of(why) : tasksRefusal;
        } else {
            state.stoodAside(framework, wholly, why);
        }
    }

    @Override
    public void steersTasks() {
        steersTasks = true;
        hooks.unsteeredTasks.heardOfSteering(hooks.timers.nanoTime());
    }

    @Override
    public void steeredBlocks(long reads, long replicas) {
        if (state.status().isNameNode()) {
            hooks.steeredBlocks(Math.max(0, reads), Math.max(0, replicas));
        }
    }

    @Override
    public void accepted(String framework, long ageMillis, byte[] call) {
        if (framework.equals(BlockCall.FRAMEWORK)) {
            dataNode.written(call);
        } else if (guest.isEmpty()) {
            // Executors register with the shuffle service, and never with each other.
            callsOf.apply(framework).ifPresent(calls -> calls.accepted(call));
            isService = true;
        }
    }

    @Override
    public void sentEarlier(String framework, long ageMillis, int chunks, byte[] call) {
        callsOf.apply(framework).ifPresent(calls -> recovery.add(calls, call, chunks));
    }

    @Override
    public void replayed() {
        if (!replayed) {
            replayed = true;
            hooks.renew(this);
            session.heard(session.readClock());
            recovery.begin();
        }
    }

    @Override
    public void connected(long connection, String framework, InetSocketAddress server, InetSocketAddress client) {
        Optional<Calls> calls = callsOf.apply(framework);
        if (calls.isPresent() && !clients.containsKey(connection) && take(CONNECTION_BYTES)) {
            HookedSocket socket = new HookedSocket(
                    hooks.paths,
                    marks,
                    server,
                    client,
                    dscp -> renewals.mark(connection, dscp, hooks.timers.nanoTime()),
                    hooks.timers::nanoTime);
            ServedConnection hooked = new ServedConnection(session, socket.clientHost, socket::steer);
            if (server.equals(ServiceLog.NO_SOCKET)) {
                hooked.meter.untimed();
            }
            clients.put(connection, new Client(calls.get(), hooked, socket, new LongOpenHashSet(2)));
        }
    }

    @Override
    public void opened(long connection, long number, int chunks, int asked, int answered, byte[] call) {
        tellTime();
        ended(number);
        Client client = clients.get(connection);
        if (client == null && asked == 0 && dataNode.opened(number, call)) {
            return;
        }
        Calls.Opening opening =
                client == null ? null : client.calls.opening(call, guest).orElse(null);
        boolean makesSense = number >= 0 && answered >= 0 && answered <= asked && asked <= chunks;
        boolean passesThrough = session.mode() == Mode.PASS_THROUGH
                || !(opening == null ? session.trial().isAll() : session.trial().includes(opening.shuffle()));
        long heapBytes = STREAM_BYTES + (long) CHUNK_BYTES * chunks;
        String application = opening == null
                ? Failures.UNKNOWN
                : Shuffle.applicationOf(opening.shuffle().name());
        if (client == null
                || opening == null
                || !makesSense
                || opening.blocks() != chunks
                || !take(application, heapBytes)) {
            orders.release(number, Orders.ALL);
            if (client != null && !passesThrough && (opening != null || client.calls.namesOutputs(call))) {
                hooks.unmanaged.failed(application, chunks);
            }
            return;
        }
        LongConsumer count = passesThrough ? session.meter()::passedThrough : session.meter()::sentUnlabelled;
        Stream stream = new Stream(
                new ServedStream(client.connection, number, chunks, orders, count), client, application, heapBytes);
        stream.served.beginAt(asked, answered);
        client.streams.add(number);
        streams.put(number, stream);
        if (passesThrough) {
            decided.add(stream.served);
        } else {
            stream.users++;
            opening.resolve(blocks -> recovery.afterwards(blocks, () -> resolved(stream, opening, blocks)));
            if (!stream.wasLookedFor) {
                fileWaits.bound(opening, () -> stream.wasLookedFor, () -> decide(stream));
            }
        }
    }

    @Override
    public void asked(long stream, int chunk, boolean held, boolean inLine) {
        dataNode.asked(stream, chunk);
        tell(stream, known -> known.asked(chunk, held, inLine));
    }

    @Override
    public void passed(long stream, int chunk, Reason reason) {
        hooks.letGo(reason);
        tell(stream, known -> known.passed(chunk));
    }

    @Override
    public void progress(long stream, int chunk, long bytes) {
        tell(stream, known -> known.progressed(chunk, bytes));
    }

    @Override
    public void answered(long stream, int chunk, long bytes) {
        recentAnswers++;
        long likelyBytes = Math.min(bytes, ANSWER_BYTES_MAX);
        tell(stream, known -> known.answered(chunk, likelyBytes));
        if (!streams.containsKey(stream) && bytes > 0) {
            session.meter().sentUnlabelled(likelyBytes);
        }
    }

    @Override
    public void heldBack(long connection, boolean heldBack) {
        tellTime();
        Client client = clients.get(connection);
        if (client != null) {
            client.connection.heldBack(heldBack);
        }
    }

    @Override
    public void marked(long connection, int dscp) {
        Client client = clients.get(connection);
        if (client != null) {
            client.socket.marked(dscp);
        }
    }

    @Override
    public void ended(long number) {
        tellTime();
        dataNode.ended(number);
        Stream stream = streams.remove(number);
        if (stream != null) {
            stream.client.streams.remove(number);
            int unanswered = stream.served.unanswered();
            if (unanswered == 0) {
                stream.end();
            } else {
                hooks.endings.add(unanswered, stream::end);
            }
        }
    }

    @Override
    public void disconnected(long connection) {
        tellTime();
        Client client = clients.remove(connection);
        if (client != null) {
            for (long stream : client.streams.toLongArray()) {
                ended(stream);
            }
            // The hook will answer no more orders for it, though its last fetches may still steer it.
            client.socket.marked(UNMARKABLE);
            hooks.endings.add(0, client.socket::closed);
            memory.give(CONNECTION_BYTES);
        }
    }

    @Override
    public void alive() {
        tasksRefusal.ifPresent(why -> hooks.unsteeredTasks.heard(why, hooks.timers.nanoTime()));
        if (isService) {
            hooks.services.alive(this);
        }
    }

    @Override
    public void probed() {
        marks.probed(hooks.timers.nanoTime());
    }

    @Override
    public void batchEnded() {
        decided.forEach(ServedStream::freeIfUnheld);
        decided.clear();
        inBatch = false;
    }

    @Override
    public void closed(String why) {
        inBatch = false;
        for (long connection : clients.keySet().toLongArray()) {
            disconnected(connection);
        }
        closed = true;
        served.forEach(calls -> calls.hooked(false));
        dataNode.closed();
        recovery.close();
        memory.giveAll();
        if (replayed) {
            state.closed(why);
        }
        hooks.closed(this);
    }

    private void resolved(Stream stream, Calls.Opening opening, List<Block> blocks) {
        if (closed) {
            return;
        }
        session.readClock();
        if (!blocks.isEmpty()) {
            hooks.unmanaged.succeeded(stream.application, blocks.size());
        } else if (!stream.wasLookedFor) {
            hooks.unmanaged.failed(stream.application, opening.blocks());
        }
        stream.wasLookedFor = true;
        fileWaits.looked(opening, !blocks.isEmpty());
        if (blocks.isEmpty() && stream.users > 1) {
            // Lookups time out on a disk that thrashes, as after a restart, and only reading ahead ends that.
            hooks.timers.after(RETRY_NANOS, () -> opening.recall(found -> resolved(stream, opening, found)));
        } else {
            stream.unuse();
        }
        if (!blocks.isEmpty()) {
            stream.served.label(blocks);
        }
        decide(stream);
    }

    private void decide(Stream stream) {
        decided.add(stream.served);
        if (!inBatch) {
            batchEnded();
        }
    }

    private void tell(long number, Predicate<ServedStream> event) {
        tellTime();
        Stream stream = streams.get(number);
        if (stream != null && !event.test(stream.served)) {
            hooks.refusedStream();
            orders.release(number, Orders.ALL);
            ended(number);
        }
    }

    private boolean take(String application, long bytes) {
        if (shares.leftFor(application) <= 0) {
            hooks.refusedStream();
            return false;
        }
        boolean taken = take(bytes);
        shares.give(application, taken ? -bytes : 0);
        return taken;
    }

    private boolean take(long bytes) {
        boolean taken = memory.take(bytes);
        if (!taken) {
            hooks.refusedStream();
        }
        return taken;
    }

    private void tellTime() {
        if (!inBatch) {
            inBatch = true;
            heardNanos = session.readClock();
        }
    }
}
