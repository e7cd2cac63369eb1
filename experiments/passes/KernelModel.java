import io.foreflow.agent.scheduler.*;
import io.foreflow.common.model.*;
import io.foreflow.common.plan.Reports;
import io.foreflow.common.settings.*;
import io.foreflow.wire.Endings;
import io.foreflow.wire.Observation;
import io.foreflow.wire.Transfers;
import java.util.*;
import java.util.function.*;
import java.util.stream.*;

/** The production scheduler on six hosts, with a rough page cache, disk queue and Spark scheduler around it. */
public class KernelModel {
    static final long MB = 1_000_000, MS = 1_000_000, STEP = MS, PIECE = 1_040_384;
    static final int HOSTS = 6, SLOTS = 4;

    /** One shuffle's maps and megabytes. */
    record Side(int maps, long megabytes) {}

    /** Tasks read {@code span} partitions each. {@code logged} says whether a host's logs place its own tasks. */
    record Job(int partitions, int span, boolean logged, String kind, double cpuMsPerMb, Side... sides) {}

    record Work(String name, long memoryMb, int disks, boolean spindle, Job... jobs) {}

    static Job rdd(int maps, int partitions, long megabytes, String kind) {
        return new Job(partitions, 1, true, kind, 8, new Side(maps, megabytes));
    }

    static Job sql(int partitions, int span, boolean logged, String kind, Side... sides) {
        return new Job(partitions, span, logged, kind, 20, sides);
    }

    static final Job THIRD = rdd(160, 200, 3200, "ramp");
    static final List<Work> WORKS = List.of(
            new Work("small", 290, 1, false, rdd(480, 200, 9600, "ramp")),
            new Work("medium", 290, 1, false, rdd(48, 72, 9600, "ramp")),
            new Work("three", 290, 1, false, THIRD, THIRD, THIRD),
            new Work("tiny", 290, 1, false, rdd(900, 800, 8000, "ramp")),
            new Work("disorder", 290, 1, false, rdd(480, 200, 9600, "half")),
            new Work("join", 290, 1, false, sql(200, 1, true, "even", new Side(192, 6400), new Side(96, 3200))),
            new Work("skew", 290, 1, false, sql(200, 1, false, "zipf", new Side(192, 8000), new Side(96, 1600))),
            new Work("window", 290, 1, false, sql(300, 2, false, "even", new Side(240, 8000))),
            new Work("wide-join", 290, 1, false, sql(1000, 8, false, "even", new Side(480, 5000), new Side(360, 3000))),
            new Work("twice", 290, 1, false, sql(256, 2, false, "twice", new Side(300, 7000))),
            new Work("tiny-5", 290, 1, false, rdd(900, 800, 8000, "5")),
            new Work("tiny-12", 200, 1, false, rdd(900, 800, 8000, "12")),
            new Work("tiny-30", 290, 1, false, rdd(900, 800, 8000, "30")),
            new Work("small-8", 290, 1, false, rdd(480, 200, 9600, "8")),
            new Work("small-25", 290, 1, false, rdd(480, 200, 9600, "25")),
            new Work("spindle", 290, 1, true, rdd(480, 200, 9600, "ramp")),
            new Work("sp-skew", 290, 1, true, sql(200, 1, false, "zipf", new Side(192, 8000), new Side(96, 1600))),
            new Work("3-disks", 290, 3, true, rdd(480, 200, 9600, "ramp")),
            new Work("roomy", 1200, 1, true, rdd(720, 400, 20000, "ramp")),
            new Work("roomy-dis", 1200, 1, true, rdd(720, 400, 20000, "half")),
            new Work("vast", 8000, 1, true, rdd(720, 400, 20000, "ramp")),
            new Work("vast-sql", 8000, 1, true, new Job(600, 1, true, "even", 50, new Side(720, 20000))),
            new Work("vast-few", 8000, 1, true, new Job(600, 1, true, "even", 50, new Side(240, 20000))),
            new Work("tight", 120, 1, false, rdd(480, 200, 9600, "ramp")),
            new Work("10mb", 290, 1, true, rdd(24, 48, 12000, "ramp")));

    final Work work;
    final Random random;
    final List<Host> hosts = new ArrayList<>();
    final boolean traces = Boolean.getBoolean("trace");
    long now, readBytes, reads, directReads;

    class File implements MapOutput {
        Shuffle shuffle;
        int map, disk;
        Host host;
        long[] offsets;
        /** When each block is resident from, or 0. */
        long[] ready;

        public Shuffle shuffle() {
            return shuffle;
        }

        public long attempt() {
            return map;
        }

        public boolean isAdaptive() {
            return !work.jobs[0].logged;
        }

        public int place() {
            return map;
        }

        public int disk() {
            return disk;
        }

        public int partitions() {
            return ready.length;
        }

        public long offsetOf(int partition) {
            return offsets[partition];
        }

        long size(int p) {
            return offsets[p + 1] - offsets[p];
        }
    }

    record Page(File file, int partition) {}

    class Link extends Connection {
        final Deque<Request> released = new ArrayDeque<>();
        long busyUntil;
    }

    class Request extends Fetch {
        Link link;
        Task task;
        long stream;
        int side;

        Request(Block block, Task task) {
            super(block, task.host.id);
            this.task = task;
        }

        protected Connection connection() {
            return link;
        }

        protected long stream() {
            return stream;
        }
    }

    record Pending(long at, Load load, boolean cached) {}

    class Host implements HostScheduler.Actions, Reports {
        int id;
        HostScheduler scheduler;
        long cachedBytes;
        boolean touched;
        long due;
        long[] busyUntil = new long[work.disks];
        Object[] head = new Object[work.disks];
        final Set<Page> pages = new LinkedHashSet<>();
        final List<Pending> pending = new ArrayList<>();
        final Map<String, Link> links = new LinkedHashMap<>();
        final Map<ReadOn, Long> readOns = new LinkedHashMap<>();
        String log = "";

        /** Reads what is missing in requests of this size, and returns when all is there. */
        long read(File file, int first, int end, long piece) {
            long done = now;
            for (int from = first; from < end; from++) {
                if (file.ready[from] == 0) {
                    int to = from;
                    while (to < end && file.ready[to] == 0) to++;
                    long bytes = file.sizeBytes(from, to),
                            requests = Math.max(1, (bytes + piece - 1) / piece),
                            nanos = 0;
                    if (work.spindle) nanos = 8 * MS * (piece == PIECE ? 1 : (requests + 3) / 4) + bytes * 1000 / 150;
                    else nanos = Math.max(requests * 6_670_000, bytes * 8);
                    busyUntil[file.disk] = Math.max(now, busyUntil[file.disk]) + nanos;
                    readBytes += bytes;
                    reads += requests;
                    cachedBytes += bytes;
                    for (int p = from; p < to; p++) {
                        file.ready[p] = busyUntil[file.disk];
                        pages.add(new Page(file, p));
                    }
                }
                done = Math.max(done, file.ready[from]);
            }
            while (cachedBytes > (work.memoryMb + 90) * MB)
                evict(pages.iterator().next());
            return done;
        }

        /** As the server or a task reads, with the kernel's read-ahead of 128 kB. */
        long readDirectly(File file, int first, int end) {
            long before = reads;
            int to = end;
            boolean misses = IntStream.range(first, end).anyMatch(p -> file.ready[p] == 0);
            while (misses && to < file.partitions() && file.sizeBytes(first, to + 1) < 64_000) to++;
            long done = read(file, first, to, 256_000);
            directReads += reads - before;
            return done;
        }

        void evict(Page page) {
            if (pages.remove(page)) {
                page.file.ready[page.partition] = 0;
                cachedBytes -= page.file.size(page.partition);
            }
        }

        public void release(Fetch fetch) {
            ((Request) fetch).link.released.add((Request) fetch);
        }

        public void steer(Fetch fetch, Steering steering) {}

        public void rehash(Fetch fetch) {}

        public void load(Load load) {
            Block b = load.range();
            long before = readBytes;
            long at = read((File) b.output(), b.firstPartition(), b.endPartition(), PIECE);
            pending.add(new Pending(at, load, 2 * (readBytes - before) < b.sizeBytes()));
            String x =
                    b.output().shuffle().name().substring(1) + ":" + b.firstPartition() + "-" + b.endPartition() + " ";
            if (traces && log.length() < 90 && !log.contains(x)) log += x;
        }

        public boolean queuesLoads() {
            return true;
        }

        public void refresh(Block b) {
            read((File) b.output(), b.firstPartition(), b.endPartition(), PIECE);
        }

        public void readOn(ReadOn run) {
            File file = (File) run.output();
            int p = Arrays.binarySearch(file.offsets, run.offset());
            p = p >= 0 ? p : -p - 2;
            readOns.put(run, read(file, p, p + 1, PIECE));
        }

        public void drop(Block b) {
            File file = (File) b.output();
            for (int p = b.firstPartition(); p < b.endPartition(); p++)
                if (file.ready[p] <= now) evict(new Page(file, p));
        }

        public long memoryBytes() {
            return work.memoryMb * MB;
        }

        public void announce(Transfers transfers) {}

        public void ended(Endings endings) {}

        public void observed(Observation observation) {}

        void step() {
            for (int i = 0; i < pending.size(); i++) {
                if (pending.get(i).at <= now) {
                    Pending p = pending.remove(i--);
                    scheduler.loadEnded(p.load, p.cached ? Load.Outcome.WAS_CACHED : Load.Outcome.FROM_DISK, now);
                    touched = true;
                }
            }
            for (ReadOn run : List.copyOf(readOns.keySet())) {
                if (readOns.get(run) <= now) {
                    readOns.remove(run);
                    scheduler.readOnEnded(run, now);
                    touched = true;
                }
            }
            for (Link link : links.values()) {
                link.busyUntil = Math.max(link.busyUntil, now - STEP);
                while (!link.released.isEmpty() && link.busyUntil <= now) {
                    Request r = link.released.peek();
                    Block b = r.block();
                    if (readDirectly((File) b.output(), b.firstPartition(), b.endPartition()) > now) break;
                    link.released.remove();
                    link.busyUntil += 50_000 + b.sizeBytes() * 8;
                    scheduler.started(r, now);
                    scheduler.progressed(r, b.sizeBytes(), now);
                    scheduler.ended(r, true, now);
                    r.task.unfetched[r.side]--;
                    touched = true;
                }
            }
            if (touched || now >= due) due = now + Math.min(1000 * MS, scheduler.advance(now));
            touched = false;
        }
    }

    class Task {
        App app;
        int first, end, firstMap, endMap = Integer.MAX_VALUE;
        Set<Host> prefers = new HashSet<>();
        Host host;
        long startAt, cpuUntil, bytes;
        int side, asked;
        int[] unfetched = new int[2];
        final List<Deque<File>> local = List.of(new ArrayDeque<>(), new ArrayDeque<>());

        List<File> files(int of) {
            return app.files.get(of).stream()
                    .filter(f -> of > 0 || f.map >= firstMap && f.map < endMap)
                    .toList();
        }

        boolean step() {
            // A join asks for its second side a little later.
            for (; asked < app.files.size() && now >= startAt + asked * 30 * MS; asked++) {
                long stream = random.nextLong();
                for (File file : files(asked)) {
                    if (file.host == host) {
                        local.get(asked).add(file);
                        continue;
                    }
                    Request r = new Request(new Block(file, first, end), this);
                    r.link = file.host.links.computeIfAbsent(app.name + host.id, k -> new Link());
                    r.stream = stream;
                    r.side = asked;
                    unfetched[asked]++;
                    file.host.scheduler.requested(r, now);
                    file.host.touched = true;
                }
            }
            if (side >= asked || now < cpuUntil) return side == app.files.size() && now >= cpuUntil;
            Deque<File> own = local.get(side);
            while (!own.isEmpty() && host.readDirectly(own.peek(), first, end) <= now) own.remove();
            if (own.isEmpty() && unfetched[side] == 0) {
                long size = files(side++).stream()
                        .mapToLong(f -> f.sizeBytes(first, end))
                        .sum();
                cpuUntil = now + (long) (size * app.job.cpuMsPerMb * (0.3 + 0.4 * random.nextDouble()));
            }
            return false;
        }
    }

    class App {
        Job job;
        String name;
        List<List<File>> files = new ArrayList<>();
        List<Task> waiting = new ArrayList<>(), running = new ArrayList<>();
        long refusedSince = -1;
        boolean anywhere;

        App(Job job, String name) {
            this.job = job;
            this.name = name;
            int n = job.partitions;
            double[] weight = new double[n];
            Arrays.setAll(
                    weight,
                    p -> job.kind.equals("ramp") || job.kind.equals("half")
                            ? Math.pow(p + 1, 1 / 1.3) - Math.pow(p, 1 / 1.3)
                            : 1);
            double[] even = weight.clone();
            if (job.kind.equals("zipf"))
                for (int key = 1; key < 3000; key++) weight[random.nextInt(n)] += n / 6.0 / key;
            for (Side side : job.sides) {
                double[] w = files.isEmpty() ? weight : even;
                double sum = Arrays.stream(w).sum();
                List<File> list = new ArrayList<>();
                Shuffle shuffle = Shuffle.of(name, files.size());
                for (int map = 0; map < side.maps; map++) {
                    File f = new File();
                    f.shuffle = shuffle;
                    f.map = map;
                    f.host = hosts.get(map % HOSTS);
                    f.disk = random.nextInt(work.disks);
                    f.ready = new long[n];
                    f.offsets = new long[n + 1];
                    for (int p = 0; p < n; p++)
                        f.offsets[p + 1] = f.offsets[p]
                                + (long) (side.megabytes
                                        * MB
                                        / side.maps
                                        * w[p]
                                        / sum
                                        * (0.8 + 0.4 * random.nextDouble()));
                    list.add(f);
                    f.host.scheduler.outputWritten(f, now);
                }
                files.add(list);
            }
            double median = Arrays.stream(weight).sorted().toArray()[n / 2];
            // Some runs have a host with a fifth of some partitions, by chance.
            double preferring = job.kind.equals("half")
                    ? 0.5
                    : job.kind.equals("zipf")
                            ? new double[] {0, 0.05, 0.15, 0.3}[random.nextInt(4)]
                            : job.kind.matches("\\d+") ? Integer.parseInt(job.kind) / 100.0 : 0;
            for (int at = 0; at < (job.kind.equals("twice") ? 2 * n : n); at += job.span) {
                int p = at % n;
                int splits = job.kind.equals("zipf") && weight[p] > 5 * median ? (int) (weight[p] / median / 1.5) : 1;
                for (int s = 0; s < splits; s++) {
                    Task t = new Task();
                    t.app = this;
                    t.first = p;
                    t.end = Math.min(n, p + job.span);
                    if (splits > 1) {
                        t.firstMap = job.sides[0].maps * s / splits;
                        t.endMap = job.sides[0].maps * (s + 1) / splits;
                        t.prefers.addAll(hosts);
                    } else if (random.nextDouble() < preferring) t.prefers.add(hosts.get(0));
                    waiting.add(t);
                }
            }
        }

        void step() {
            for (Task t : List.copyOf(running))
                if (t.step()) {
                    running.remove(t);
                    tell(t, false);
                }
            boolean refused = false;
            for (int turn = 0; turn < SLOTS * HOSTS && running.size() < SLOTS * HOSTS && !waiting.isEmpty(); turn++) {
                Host host = hosts.get(turn % HOSTS);
                if (running.stream().filter(t -> t.host == host).count() == SLOTS) continue;
                Task t = waiting.stream()
                        .filter(x -> x.prefers.contains(host))
                        .findFirst()
                        .or(() -> waiting.stream()
                                .filter(x -> x.prefers.isEmpty() || anywhere)
                                .findFirst())
                        .orElse(null);
                if (t == null) {
                    refused = true;
                    continue;
                }
                waiting.remove(t);
                running.add(t);
                t.host = host;
                t.startAt = now + (10 + random.nextInt(40)) * MS;
                tell(t, true);
            }
            refusedSince = !refused ? -1 : refusedSince < 0 ? now : refusedSince;
            anywhere |= refused && now - refusedSince > 3000 * MS;
        }

        void tell(Task t, boolean starts) {
            for (List<File> side : job.logged ? files : List.<List<File>>of()) {
                if (starts) t.host.scheduler.reducerSeen(side.get(0).shuffle, t.first, t.end, now);
                else t.host.scheduler.reducerEnded(side.get(0).shuffle, t.first, t.end, now);
                t.host.touched = true;
            }
        }
    }

    KernelModel(Work work, int seed) {
        this.work = work;
        random = new Random(seed * 7919L * 104729);
    }

    double[] run() {
        Topology topology = Topology.uniform(1, HOSTS, 1, new Rate(1250 * MB), new Rate(1250 * MB), 1);
        now = 1000 * MS;
        for (int id = 0; id < HOSTS; id++) {
            Host h = new Host();
            h.id = id;
            hosts.add(h);
            h.scheduler = new PredictiveScheduler(SchedulerSettings.foreflow(new Size(1000 * MB)), topology, id, h, h);
        }
        List<App> apps = IntStream.range(0, work.jobs.length)
                .mapToObj(i -> new App(work.jobs[i], "j" + i))
                .toList();
        long start = now;
        for (;
                now < 200_000 * MS && apps.stream().anyMatch(a -> a.waiting.size() + a.running.size() > 0);
                now += STEP) {
            apps.forEach(App::step);
            hosts.forEach(Host::step);
            if (traces && now % (500 * MS) == 0) {
                Host h = hosts.get(Integer.getInteger("host", 1));
                CacheCounts c = h.scheduler.cacheCounts();
                System.out.printf(
                        "%.1f run%d wait%d held%d waste%d queue%dms direct%d %s%n",
                        (now - start) / 1e9,
                        apps.get(0).running.size(),
                        apps.get(0).waiting.size(),
                        c.heldBytes() / MB,
                        c.wastedBytes() / MB,
                        Math.max(0, h.busyUntil[0] - now) / MS,
                        directReads,
                        h.log);
                h.log = "";
            }
        }
        long bytes = Arrays.stream(work.jobs)
                .flatMap(j -> Arrays.stream(j.sides))
                .mapToLong(s -> s.megabytes * MB)
                .sum();
        return new double[] {(now - start) / 1e9, (double) readBytes / bytes};
    }

    /** With a work and a seed, runs that. With nothing, prints each work's mean time and how often its bytes were read. */
    public static void main(String[] args) {
        if (args.length > 0) {
            Work work = WORKS.stream()
                    .filter(w -> w.name.equals(args[0]))
                    .findFirst()
                    .orElseThrow();
            System.out.println(Arrays.toString(new KernelModel(work, Integer.parseInt(args[1])).run()));
            return;
        }
        List<Work> works = WORKS.stream()
                .filter(work -> work.name.matches(System.getProperty("works", ".*")))
                .toList();
        List<double[]> means = works.parallelStream()
                .map(work -> {
                    int seeds = work.jobs[0].kind.equals("zipf") ? 10 : work.jobs[0].kind.matches("\\d+|half") ? 4 : 1;
                    double[] mean = new double[2];
                    for (int seed = 1; seed <= seeds; seed++) {
                        double[] r = new KernelModel(work, seed).run();
                        mean[0] += r[0] / seeds;
                        mean[1] += r[1] / seeds;
                    }
                    return mean;
                })
                .toList();
        for (int i = 0; i < means.size(); i++)
            System.out.printf("%s %.1f/%.1f  ", works.get(i).name, means.get(i)[0], means.get(i)[1]);
        System.out.printf(
                "ALL %.2f%n",
                Math.exp(means.stream()
                        .mapToDouble(m -> Math.log(m[0]))
                        .average()
                        .orElseThrow()));
    }
}
