import io.foreflow.common.net.Authority;
import io.foreflow.common.model.NodeId;
import io.foreflow.common.model.Shuffle;
import io.foreflow.common.model.Topology;
import io.foreflow.common.net.*;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.settings.Rate;
import io.foreflow.controller.planner.PlannerSettings;
import io.foreflow.controller.server.WarmUpController;
import io.foreflow.protocol.Packing;
import io.foreflow.protocol.Protocol;
import io.foreflow.wire.*;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.ssl.SslHandler;
import it.unimi.dsi.fastutil.longs.LongArrayList;
import java.net.InetSocketAddress;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.*;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import javax.net.ssl.SSLEngine;
import javax.net.ssl.SSLEngineResult;

/**
 * A leader of 10,000 hosts with TLS and a log in memory, and the cheapest load that sends what they would: a night of 2,000 reducers
 * a second, amid a storm of a million blocks a second that never stops. The load reads no frame, so it times nothing. It is for
 * profiling the leader on a machine that cannot play real agents. Arguments: leader or load, and a directory that they share.
 */
public class Bare {
    static final int RACKS = Integer.getInteger("racks", 250);
    static final int STORM_SHUFFLES = RACKS * 3 / 5;
    static final int THREADS = 5;
    static final long TICK_NANOS = 5_000_000;
    static final AtomicInteger greeted = new AtomicInteger();
    static final AtomicInteger resumed = new AtomicInteger();
    static final AtomicInteger refusals = new AtomicInteger();
    static final List<Shuffle> NIGHT = new ArrayList<>();
    static volatile long beganNanos;
    static Observation pageReport;
    static Network network;

    public static void main(String[] arguments) throws Exception {
        Path directory = Path.of(arguments[1]);
        boolean leads = arguments[0].equals("leader");
        NodeId node = new NodeId(leads ? NodeId.Role.CONTROLLER : NodeId.Role.AGENT, 0);
        network = Network.of(Optional.of(Authority.in(directory).issue(node))).forWarmUp();
        if (leads) {
            Topology topology = Topology.uniform(RACKS, 40, 4, Rate.parse("10Gbit/s"), Rate.parse("40Gbit/s"), 4000);
            WarmUpController leader = new WarmUpController(topology, PlannerSettings.DEFAULT, network);
            Files.writeString(directory.resolve("port"), "" + leader.address().port());
            Thread.sleep(Long.MAX_VALUE);
        }
        AgentReport.Builder report = AgentReport.newBuilder();
        for (int i = 0; i < 100; i++) {
            NIGHT.add(Shuffle.of("application_1799999999999_" + i, 0));
            if (i < 70) {
                report.addShuffles(ShuffleReport.newBuilder()
                        .setName(NIGHT.get(i).name())
                        .setWrittenBytes(1L << 33)
                        .setTraffic(TrafficCounts.newBuilder().setManagedBytes(1L << 31))
                        .setWaits(WaitTimes.newBuilder().setHeldMicros(1L << 28).setReadingMicros(1L << 27)));
            }
        }
        pageReport = Observation.newBuilder().setReport(report).build();
        int port = Integer.parseInt(Files.readString(directory.resolve("port")));
        for (int thread = 0; thread < THREADS; thread++) {
            int first = thread;
            new Thread(() -> play(first, port)).start();
        }
    }

    static void play(int firstRack, int port) {
        List<Rack> racks = new ArrayList<>();
        try {
            for (long tick = 0, due = System.nanoTime(); ; tick++) {
                if (racks.size() < RACKS / THREADS && (racks.isEmpty() || racks.get(racks.size() - 1).ready == 40)) {
                    racks.add(new Rack(firstRack + THREADS * racks.size(), port));
                }
                for (Rack rack : racks) {
                    rack.turn(tick);
                }
                due = Math.max(due + TICK_NANOS, System.nanoTime() - 40 * TICK_NANOS);
                LockSupport.parkNanos(due - System.nanoTime());
                if (firstRack == 0 && beganNanos != 0 && tick % 2000 == 0) {
                    System.out.printf("%.1f s, where each line should add 10; %s refusals, %s sessions%n", (System.nanoTime() - beganNanos) / 1e9, refusals, resumed);
                }
            }
        } catch (Exception e) {
            e.printStackTrace();
            System.exit(1);
        }
    }

    static final class Rack {
        final SocketChannel socket;
        final ByteBuffer in = ByteBuffer.allocateDirect(4 << 20);
        final ByteBuffer out = ByteBuffer.allocate(1 << 20);
        final ByteBuffer plain = ByteBuffer.allocate(1 << 16);
        final Host[] hosts = new Host[40];
        final SplittableRandom random;
        int ready;
        boolean isAnswered;

        Rack(int rack, int port) throws Exception {
            random = new SplittableRandom(rack);
            socket = SocketChannel.open(new InetSocketAddress("127.0.0.1", port));
            socket.socket().setTcpNoDelay(true);
            socket.configureBlocking(false);
            out.put("FFRELAY2".getBytes());
            for (int i = 0; i < 40; i++) {
                hosts[i] = new Host(this, rack * 40 + i);
                hosts[i].shakeHands();
            }
        }

        void turn(long tick) throws Exception {
            if (socket.read(in) < 0) {
                throw new IllegalStateException("the leader closed a trunk");
            }
            in.flip();
            if (!isAnswered && in.remaining() >= 8) {
                isAnswered = true;
                in.getLong();
            }
            while (in.remaining() >= 8 && in.remaining() >= 8 + in.getInt(in.position() + 4)) {
                int tag = in.getInt();
                int length = in.getInt();
                if (tag > 0) {
                    hosts[tag - 1].received(in.slice(in.position(), length));
                }
                in.position(in.position() + length);
            }
            in.compact();
            for (Host host : hosts) {
                host.turn(tick + host.number);
            }
            socket.write(out.flip());
            out.compact();
        }
    }

    static final class Host {
        final Rack rack;
        final int number;
        final SSLEngine engine;
        final LongArrayList night = new LongArrayList();
        final LongArrayList storm = new LongArrayList();
        final int[] written = new int[4];
        final LongArrayList stormShuffles = new LongArrayList();
        ByteBuffer bytes = ByteBuffer.allocate(0);
        boolean isGreeted;
        boolean isResumed;
        long session = 1;
        long index;
        long nonce;
        long sequence;
        int reducersStarted;
        int stormsBegun;

        Host(Rack rack, int number) throws Exception {
            this.rack = rack;
            this.number = number;
            EmbeddedChannel unused = new EmbeddedChannel(false, false);
            network.secure(unused, false);
            engine = unused.pipeline().get(SslHandler.class).engine();
            engine.beginHandshake();
        }

        void shakeHands() throws Exception {
            while (true) {
                switch (engine.getHandshakeStatus()) {
                    case NEED_TASK -> engine.getDelegatedTask().run();
                    case NEED_WRAP -> flush();
                    case NOT_HANDSHAKING -> {
                        if (!isGreeted) {
                            isGreeted = true;
                            rack.ready++;
                            greeted.incrementAndGet();
                            greet();
                        }
                        return;
                    }
                    default -> {
                        return;
                    }
                }
            }
        }

        void greet() throws Exception {
            put(ToController.newBuilder()
                    .setHello(Hello.newBuilder().setVersion(Protocol.VERSION).setNode("agent" + number)));
            flush();
        }

        void received(ByteBuffer more) throws Exception {
            bytes = ByteBuffer.allocate(bytes.remaining() + more.remaining()).put(bytes).put(more).flip();
            while (bytes.hasRemaining()) {
                ByteBuffer clear = ByteBuffer.allocate(17_000);
                if (engine.unwrap(bytes, clear).getStatus() != SSLEngineResult.Status.OK) {
                    return;
                }
                shakeHands();
                for (clear.flip(); clear.hasRemaining(); ) {
                    byte[] encoded = new byte[clear.getInt()];
                    clear.get(encoded);
                    heard(FromController.parseFrom(encoded));
                }
            }
        }

        void heard(FromController message) throws Exception {
            if (message.getSession() != session) {
                return;
            } else if (message.hasKeys()) {
                send(ToController.newBuilder()
                        .setJoin(Join.newBuilder().setTerm(message.getTerm()).setSequence(message.getSequence()).setIncarnation(1)));
                flush();
            } else if (message.hasResume()) {
                isResumed = true;
                if (resumed.incrementAndGet() == RACKS * 40) {
                    beganNanos = System.nanoTime();
                    System.out.println("all have joined");
                }
            } else if (message.hasRefusal()) {
                refusals.incrementAndGet();
            } else if (message.hasClose()) {
                session++;
                index = nonce = 0;
                isResumed = false;
            }
        }

        void turn(long tick) throws Exception {
            if (greeted.get() < RACKS * 40) {
                if (isGreeted && tick % 20 == 0) {
                    greet();
                }
                return;
            }
            if (tick % 10 == 0) {
                send(ToController.newBuilder().setNonce(++nonce).setLeasedNonces(isResumed ? nonce : 0));
            }
            if (beganNanos != 0 && isResumed) {
                work(tick, (System.nanoTime() - beganNanos) / 1e9);
            }
            if (rack.plain.position() > 0) {
                flush();
            }
        }

        void work(long tick, double seconds) {
            int wave = (int) seconds / 2;
            int reducer = reducersStarted * RACKS * 40 + number * 41 % (RACKS * 40);
            if (reducer < seconds * 2000) {
                reducersStarted++;
                start(NIGHT.get(reducer % 100).key(), reducer / 100);
            }
            if (stormsBegun <= wave + 1 && number % 5 == 0 && number / 5 < STORM_SHUFFLES * 13) {
                start(stormsBegun++ * (long) STORM_SHUFFLES + number / 5 / 13, number / 5 % 13);
            }
            // Hosts begin one after another, since this leader has had no warm-up.
            if (seconds < number / (2.0 * RACKS)) {
                return;
            }
            if (rack.random.nextInt(2600) < 100) {
                long shuffle = wave * (long) STORM_SHUFFLES + rack.random.nextInt(STORM_SHUFFLES);
                demand(shuffle, "storm/" + shuffle, 1L << 28);
                write(shuffle, 0, 13, storm);
                stormShuffles.add(shuffle);
            }
            if (tick % 50 == 0) {
                Shuffle shrunk = NIGHT.get((number + (int) (tick / 50 % 70)) % 100);
                demand(shrunk.key(), shrunk.name(), rack.random.nextLong(1L << 30));
                while (stormShuffles.size() > 30) {
                    demand(stormShuffles.removeLong(0), "", 0);
                }
                Endings.Builder endings = Endings.newBuilder();
                for (int i = 0; i < 16 && night.size() > 1000; i++) {
                    endings.addSequence(night.removeLong(rack.random.nextInt(600)));
                }
                while (storm.size() > 400) {
                    endings.addSequence(storm.removeLong(rack.random.nextInt(100)));
                }
                send(ToController.newBuilder().setReport(Report.newBuilder().addEndings(endings)));
                int large = (int) (tick / 50 % 4);
                if ((number + large) % 10 < 7 && written[large] < seconds * 20 + number % 256 - 128) {
                    write(NIGHT.get(large).key(), written[large], 256, night);
                    written[large] += 256;
                }
            }
            if (tick % 200 == 0) {
                DiskState disk = DiskState.newBuilder().setBytesPerSecond(150_000_000).setStreams(4).setWaiting(5).build();
                observe(Observation.newBuilder().addAllDisks(Collections.nCopies(4, disk)));
            }
            if (tick % 2000 == 0) {
                send(ToController.newBuilder().setObservation(pageReport));
            }
        }

        void start(long shuffle, int partition) {
            observe(Observation.newBuilder()
                    .addReducers(Reducer.newBuilder()
                            .setShuffle(shuffle)
                            .setFirstPartition(partition)
                            .setEndPartition(partition + 1)
                            .setHost(number)));
        }

        void demand(long shuffle, String name, long bytes) {
            observe(Observation.newBuilder()
                    .addDemands(Demand.newBuilder().setShuffle(shuffle).setName(name).addAllBytesByDisk(Collections.nCopies(4, bytes))));
        }

        void write(long shuffle, int firstPartition, int blocks, LongArrayList live) {
            Transfers.Builder output = Transfers.newBuilder().setFirstSequence(sequence).addShuffles(shuffle);
            for (int i = 0; i < blocks; i++) {
                output.addShuffle(0).addPartition(firstPartition + i).addDestination(Reports.UNBOUND).addDisk(1);
                output.addSizeBytes(rack.random.nextLong(2_000_000, 100_000_000));
                live.add(sequence++);
            }
            send(ToController.newBuilder().setReport(Report.newBuilder().addTransfers(Packing.pack(output.build()).toByteString())));
        }

        void observe(Observation.Builder observation) {
            send(ToController.newBuilder().setObservation(observation));
        }

        void send(ToController.Builder message) {
            put(message.setSession(session).setIndex(index++));
        }

        void put(ToController.Builder message) {
            byte[] encoded = message.build().toByteArray();
            rack.plain.putInt(encoded.length).put(encoded);
        }

        void flush() throws Exception {
            int lengthAt = rack.out.putInt(number % 40 + 1).position();
            rack.out.putInt(lengthAt, engine.wrap(rack.plain.flip(), rack.out.putInt(0)).bytesProduced());
            rack.plain.clear();
        }
    }
}
