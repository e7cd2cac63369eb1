package io.foreflow.controller.watch;

import io.foreflow.controller.planner.PlanView;
import io.foreflow.controller.planner.PlanView.LinkView;
import io.foreflow.controller.planner.PlanView.Resource;
import io.foreflow.controller.planner.PlanView.ShuffleView;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiFunction;

/** Adds up views of the plan into each shuffle's {@link Story}. One thread owns it, and it is not replicated. */
final class Stories {
    private static final int SHUFFLES_MAX = 10_000;
    private static final int CAUSES_KEPT_MAX = 64;
    private static final int CAUSES_TOLD_MAX = 5;
    /** A link whose weight is under this part of an even share is being avoided. */
    private static final double WEAK_WEIGHT = 0.75;

    private record Place(Resource resource, String where) {}

    /** Seconds by cause. Causes past the limit are left out. */
    private static final class Tally<K> {
        private final Map<K, Double> seconds = new HashMap<>();

        void add(K cause, double elapsedS) {
            if (seconds.size() < CAUSES_KEPT_MAX || seconds.containsKey(cause)) {
                seconds.merge(cause, elapsedS, Double::sum);
            }
        }

        <T> List<T> longest(BiFunction<K, Double, T> describe) {
            return seconds.entrySet().stream()
                    .sorted(Map.Entry.<K, Double>comparingByValue(Comparator.reverseOrder()))
                    .limit(CAUSES_TOLD_MAX)
                    .map(entry -> describe.apply(entry.getKey(), entry.getValue()))
                    .toList();
        }
    }

    private static final class Draft {
        final Tally<Place> holdups = new Tally<>();
        final Tally<String> behind = new Tally<>();
        final Tally<String> weakLinks = new Tally<>();
        long lastSample;
        long totalBytes;
        long remainingBytes;
        double seconds;
        double firstS;
        double liftedS;
    }

    /** Least recently sampled first. */
    private final Map<String, Draft> drafts = new LinkedHashMap<>(16, 0.75f, true) {
        @Override
        protected boolean removeEldestEntry(Map.Entry<String, Draft> eldest) {
            return size() > SHUFFLES_MAX;
        }
    };

    private long sample;

    /** Takes the view to have held for {@code elapsedS}. */
    void add(PlanView view, double elapsedS) {
        sample++;
        List<String> weakLinks = weakLinks(view);
        ShuffleView ahead = null;
        for (ShuffleView shuffle : view.shuffles()) {
            Draft draft = drafts.computeIfAbsent(shuffle.name(), name -> new Draft());
            draft.lastSample = sample;
            draft.totalBytes = shuffle.totalBytes();
            draft.remainingBytes = shuffle.remainingBytes();
            draft.seconds += elapsedS;
            draft.holdups.add(
                    new Place(shuffle.holdup().resource(), shuffle.holdup().where()), elapsedS);
            weakLinks.forEach(link -> draft.weakLinks.add(link, elapsedS));
            draft.liftedS += shuffle.liftedReducers() > 0 ? elapsedS : 0;
            if (ahead == null) {
                draft.firstS += elapsedS;
            } else {
                draft.behind.add(ahead.name(), elapsedS);
            }
            ahead = shuffle;
        }
    }

    /** Drops what a deposed leader knew, so that nobody is told a story that has stopped short. */
    void clear() {
        drafts.clear();
    }

    /** The shuffles whose names hold the text, oldest first. */
    List<Story> matching(String text) {
        return drafts.entrySet().stream()
                .filter(entry -> entry.getKey().contains(text))
                .map(entry -> tell(entry.getKey(), entry.getValue()))
                .toList();
    }

    private Story tell(String name, Draft draft) {
        boolean running = draft.lastSample == sample;
        return new Story(
                name,
                running,
                draft.seconds,
                draft.totalBytes,
                running ? draft.remainingBytes : 0,
                draft.holdups.longest((place, seconds) -> new Story.Holdup(place.resource(), place.where(), seconds)),
                draft.behind.longest(Story.Spell::new),
                draft.firstS,
                draft.liftedS,
                draft.weakLinks.longest(Story.Spell::new));
    }

    private static List<String> weakLinks(PlanView view) {
        List<String> names = new ArrayList<>();
        for (int rack = 0; rack < view.racks().size(); rack++) {
            List<LinkView> up = view.racks().get(rack).up();
            List<LinkView> down = view.racks().get(rack).down();
            for (int spine = 0; spine < up.size() && names.size() < CAUSES_KEPT_MAX; spine++) {
                boolean measured = up.stream().anyMatch(LinkView::up);
                if (measured && Math.min(up.get(spine).weight(), down.get(spine).weight()) * up.size() < WEAK_WEIGHT) {
                    names.add("rack" + rack + "/spine" + spine);
                }
            }
        }
        return names;
    }
}
