package io.foreflow.controller.planner.jobs;

import io.foreflow.common.model.PodApplication;
import io.foreflow.common.settings.Durations;
import io.foreflow.controller.planner.jobs.Outlook.Prospect;
import io.foreflow.wire.AgentReport;
import io.foreflow.wire.JobRun;
import io.foreflow.wire.RunLogChange;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Joins the {@link RunLog} to the shuffles that are running, and so tells the planner what waits for each of them and
 * operators when the night will end. It outlives each term's planner. Safe from any thread.
 */
public final class Foresight {
    /** How often a leader asks the resource manager for its jobs. */
    public static final Duration LISTING_PERIOD = Duration.ofSeconds(2);

    /** A running job that none has listed for longer is taken to have failed. */
    public static final Duration UNLISTED_MAX = LISTING_PERIOD.multipliedBy(5);

    /** Who makes the {@linkplain #survey surveys} that the planner goes by. */
    public enum Learning {
        /** The planner itself in each round, so that the results depend on no thread's timing. */
        AT_ONCE,
        /** Another thread, so that a round's time does not grow with the night's jobs. */
        APART_FROM_PLANNING
    }

    private final RunLog log;
    private final Declarations declarations;
    private volatile Nights nights;
    private final Supplier<List<JobRule>> rules;
    private final LongSupplier wallMillis;

    private final Learning learning;
    private volatile Survey survey;
    private volatile Listings listings;
    private final Management management = new Management();
    private final FetchTimes fetchTimes;
    private final Slowdowns slowdowns;
    /** The planner's. */
    private final MatchedRules matched = new MatchedRules();

    private final UnmatchedRules unmatched = new UnmatchedRules();

    private final AtomicInteger terms = new AtomicInteger();
    private volatile ShuffleTimes times;

    /** With nothing from a scheduler. */
    public Foresight(
            RunLog log, Nights nights, Supplier<List<JobRule>> rules, LongSupplier wallMillis, Learning learning) {
        this(log, new Declarations(), nights, rules, wallMillis, learning);
    }

    /** The rules are asked for before each plan. */
    public Foresight(
            RunLog log,
            Declarations declarations,
            Nights nights,
            Supplier<List<JobRule>> rules,
            LongSupplier wallMillis,
            Learning learning) {
        this.log = log;
        this.declarations = declarations;
        this.learning = learning;
        this.nights = nights;
        this.rules = rules;
        this.wallMillis = wallMillis;
        times = new ShuffleTimes(log, wallMillis.getAsLong());
        fetchTimes = new FetchTimes(log);
        slowdowns = new Slowdowns(log);
        listings = listingsBy(nights);
        survey = new Survey(log, declarations, nights, rules, wallMillis);
    }

    private Listings listingsBy(Nights cut) {
        return new Listings(
                log, cut, run -> slowdowns.completed(management.completed(times.completed(run))), fetchTimes);
    }

    /** With no source of jobs' names and times, so that rules match only ids. */
    public static Foresight ofRules(Supplier<List<JobRule>> rules) {
        return new Foresight(new RunLog(), Nights.DAYS, rules, () -> 0, Learning.AT_ONCE);
    }

    /** A new planner has missed part of every job that is running. */
    public void watchAfresh() {
        terms.incrementAndGet();
        times = new ShuffleTimes(log, wallMillis.getAsLong());
        listings.beginTerm();
        management.beginTerm();
    }

    /**
     * Takes what a resource manager lists, and gives what the log should be told of it, if anything. A leader also calls it
     * with no runs, so that jobs are missed while no source answers.
     */
    public Optional<RunLogChange> newsIn(List<JobRun> listed) {
        // Several namespaces may claim an id that the log has yet to hear of.
        Map<String, String> firstClaims = new HashMap<>();
        listed.stream()
                .filter(run -> PodApplication.of(run).name().equals(run.getId()))
                .sorted(RunLog.BY_START)
                .forEachOrdered(run -> firstClaims.putIfAbsent(log.idOf(run.getId()), run.getId()));
        return listings.newsIn(
                listed.stream().map(run -> underKeptId(run, firstClaims)).toList(), wallMillis.getAsLong());
    }

    /** So much time has passed in which the leader could not have heard from a source. No job is missed for that. */
    public void wasDeaf(long millis) {
        listings.wasDeaf(millis);
    }

    private JobRun underKeptId(JobRun run, Map<String, String> firstClaims) {
        String id = log.idOf(run.getId());
        return run.getId().equals(firstClaims.get(id))
                ? run.toBuilder().setId(id).build()
                : run;
    }

    /** The same for a log that was saved at some time. Apply each change that it gives before asking for the next. */
    public Supplier<Optional<RunLogChange>> newsInSaved(SavedLog saved) {
        return listings.newsInSaved(saved, wallMillis);
    }

    /** How many planners this replica has had. */
    public int terms() {
        return terms.get();
    }

    /** {@code steadyMillis} is by a clock that is never set. */
    public void reported(int host, AgentReport report, long steadyMillis) {
        management.take(host, report);
        slowdowns.take(host, report);
        fetchTimes.take(report, steadyMillis, wallMillis.getAsLong());
    }

    public Management management() {
        return management;
    }

    public Slowdowns slowdowns() {
        return slowdowns;
    }

    /** Whether any resource manager or scheduler has told of a job, without which there is no use in timing shuffles. */
    public boolean knowsJobs() {
        return !log.runs().isEmpty() || !declarations.isEmpty();
    }

    public int storedRuns() {
        return log.runs().size();
    }

    /** Works out how far tonight has got. It learns from any night that has ended only if that is quick. */
    public void survey() {
        renewed();
    }

    /** Learns the earlier nights of a large log, which takes many seconds. Call it every few seconds, on a thread of its own. */
    public void learn() {
        survey.learnIfWorthwhile();
    }

    private Tonight renewed() {
        return survey.renew(times, learning == Learning.AT_ONCE);
    }

    /** For the planner, once a round. */
    public synchronized Outlook outlook(List<ShuffleProgress> active) {
        long nowMillis = wallMillis.getAsLong();
        List<JobRun> runs =
                active.stream().map(shuffle -> runOf(shuffle.jobId())).toList();
        List<ShuffleProgress> underKeptIds = IntStream.range(0, runs.size())
                .mapToObj(i -> active.get(i).ofJob(runs.get(i).getId()))
                .toList();
        times.noteRound(underKeptIds, nowMillis);
        if (learning == Learning.AT_ONCE) {
            survey();
        }
        Tonight tonight = survey.latest();
        matched.follow(rules.get(), active.size());
        Outlook learnt = new Outlook(
                IntStream.range(0, runs.size())
                        .mapToObj(i -> prospectOf(underKeptIds.get(i), runs.get(i), tonight, nowMillis))
                        .toList(),
                tonight.resemblesRoutine,
                tonight.chainSeconds,
                tonight.comingBytes);
        return survey.declaredChains().complete(learnt, runs, tonight);
    }

    /** Cuts time into other nights, and learns them afresh. */
    public void follow(Nights next) {
        nights = next;
        listings = listingsBy(next);
        survey = new Survey(log, declarations, next, rules, wallMillis);
    }

    /** It holds until the next call. */
    public void note(Outage outage) {
        survey.outage = outage;
    }

    public Forecast forecast() {
        return forecast(List.of(), Optional.empty());
    }

    /** The warnings come first among its caveats. The deadline is the whole night's. */
    public Forecast forecast(List<String> warnings, Optional<TimeOfDay> deadline) {
        boolean wasLearning = survey.isLearning();
        survey.hasDeadline = deadline.isPresent();
        Tonight tonight = renewed();
        List<JobRun> unended = log.running();
        List<String> longLived = tonight.routine.longLived.namesAmong(unended, tonight.nowMillis);
        List<String> all = new ArrayList<>(warnings);
        if (wasLearning && survey.isLearning()) {
            all.add("The earlier nights are still being learnt, so this may lack the newest runs or rules");
        }
        if (!tonight.routine.nights.equals(nights)) {
            all.add("No job recurs nightly, so a night is taken to be one round of the jobs that recur every "
                    + Durations.format(tonight.routine.nights.period()) + ". jobs.nights.period settles it");
        }
        return Forecast.of(
                tonight,
                nights.deadlineMillis(tonight.nowMillis, deadline),
                unended,
                rules.get(),
                unmatchedRules(tonight.nowMillis),
                longLived,
                all);
    }

    private List<String> unmatchedRules(long nowMillis) {
        List<JobRun> unended = Stream.concat(log.running().stream(), listings.seenRunning().stream())
                .toList();
        return unmatched.among(
                rules.get(), log.runs(), nights, nights.numberAt(nowMillis), unended, this::matchesAShuffle);
    }

    private boolean matchesAShuffle(JobRule rule) {
        return times.active().stream().anyMatch(shuffle -> rule.matches(runOf(shuffle.jobId())));
    }

    /** Each after those that it waits for. */
    public List<LearntJob> learnt() {
        return newestRoutine().jobs.stream().map(LearntJob::of).toList();
    }

    /** Throws {@link io.foreflow.common.BadInputException} unless the pattern names one job that is queued or running. */
    public Reprioritizing reprioritizing(String pattern, Reprioritizing.Wish wish) {
        Map<String, JobRun> byId = new LinkedHashMap<>();
        renewed().parts.stream()
                .filter(part -> part.isUnlisted)
                .forEach(part -> byId.put(part.sample().getId(), part.sample()));
        // With no source of jobs, one is known only by its shuffles.
        Stream.concat(log.running().stream(), times.active().stream().map(shuffle -> runOf(shuffle.jobId())))
                .filter(run -> run.getEndMillis() == 0)
                .forEach(run -> byId.put(run.getId(), run));
        List<JobRun> unended = List.copyOf(byId.values());
        return Reprioritizing.of(
                Priorities.choose(pattern, unended),
                wish,
                unended,
                rules.get(),
                Priorities.in(declarations, rules),
                survey.copy(times));
    }

    public List<ScheduledTask> scheduledTasks() {
        return declarations.graph().describe(log.running());
    }

    /** See {@link NightReport#of}. */
    public Optional<NightReport> night(int back) {
        return night(back, List.of(), Optional.empty());
    }

    public Optional<NightReport> night(int back, List<String> warnings, Optional<TimeOfDay> deadline) {
        Tonight now = survey.renew(times, survey.isLearning());
        long tonight = nights.numberAt(now.nowMillis);
        List<JobRun> stored = Retention.reachingRecent(log.runs(), nights, tonight);
        Optional<NightReport> report =
                NightReport.of(stored, back, now, declarations.graph(), rules.get(), nights, deadline, warnings);
        now.routine.trim();
        return report;
    }

    /** The name that its user gave a job, or an empty one if it is not known. */
    public String nameOf(String jobId) {
        return runOf(jobId).getName();
    }

    /** The newest runs with the text in their names or ids that began after an application. If it is not known, those not ended. */
    public List<LaterRun> runsAfter(String application, String text) {
        PackedRuns stored = log.runs();
        return LaterRun.among(
                log.find(log.idOf(application))
                        .map(run -> stored.subList(stored.countBefore(run.getStartMillis() + 1), stored.size()))
                        .orElseGet(log::running),
                text);
    }

    /** What was seen under a job's id before this time was an earlier run's. */
    public long reusedMillis(String jobId) {
        return log.reusedMillis(log.idOf(jobId));
    }

    public SavedLog runs() {
        return log.snapshot();
    }

    /** Whether an order to forget stands that was given with this pattern. */
    public boolean hasForgotten(String pattern) {
        return !log.ordersOf(pattern).isEmpty();
    }

    /** The order that drops every ended run of the jobs that match. It goes through every stored run. */
    public ForgetOrder forgetting(String pattern) {
        return log.forgetting(toStored(pattern), wallMillis.getAsLong());
    }

    /** Names mean what they do in {@link #learnt}, but never more than in an earlier order. */
    private String toStored(String pattern) {
        Routine routine = newestRoutine();
        PackedRuns stored = log.runs();
        List<JobRun> learnt = stored.subList(
                routine.learntNights.isEmpty()
                        ? stored.size()
                        : routine.nights.countBefore(routine.learntNights.get(0), stored),
                stored.size());
        return routine.names.toStored(pattern, log.ordersOf(pattern), learnt);
    }

    private Routine newestRoutine() {
        return survey.renew(times, survey.isLearning()).routine;
    }

    private Prospect prospectOf(ShuffleProgress shuffle, JobRun run, Tonight tonight, long nowMillis) {
        JobRule rule = Priorities.in(declarations, rules).ruleOf(run, matched.of(run));
        double ageSeconds = (nowMillis - tonight.nowMillis) / 1e3;
        return tonight.partOf(shuffle.jobId())
                .map(part -> {
                    double restSeconds = tonight.secondsAfter(part, shuffle);
                    return new Prospect(
                            rule, restSeconds + part.chainSeconds, part.dueSeconds - ageSeconds - restSeconds);
                })
                .orElseGet(() -> new Prospect(
                        rule,
                        tonight.secondsHeldUpBy(run),
                        tonight.deadlineSecondsOfUnknown(run, rule.deadline().flatMap(Deadline::timeOfDay))
                                - ageSeconds));
    }

    private JobRun runOf(String application) {
        String jobId = log.idOf(application);
        return log.find(jobId).or(() -> listings.seenRunning(jobId)).orElseGet(() -> JobRun.newBuilder()
                .setId(jobId)
                .setUser(PodApplication.parse(application)
                        .map(PodApplication::namespace)
                        .orElse(""))
                .build());
    }
}
