package io.foreflow.agent.session;

import io.foreflow.common.BadInputException;
import io.foreflow.common.model.Names;
import io.foreflow.common.model.PodApplication;
import io.foreflow.common.model.Shuffle;
import java.util.Arrays;
import java.util.List;

/**
 * The applications that an operator has limited the agent to, or all if there are none. The others' fetches pass through, and
 * the scheduler does not hear of their files.
 */
public record Trial(List<String> applications) {
    public static final Trial ALL = new Trial(List.of());

    private static final int APPLICATIONS_MAX = 64;

    /** From the frameworks' ids, with commas between them. */
    public static Trial parse(String text) {
        List<String> applications = Arrays.stream(text.split(",", -1))
                .map(String::strip)
                .filter(name -> !name.isEmpty())
                .map(Names::printable)
                .distinct()
                .toList();
        if (applications.size() > APPLICATIONS_MAX) {
            throw new BadInputException("a trial has at most " + APPLICATIONS_MAX + " applications");
        }
        return new Trial(applications);
    }

    public boolean isAll() {
        return applications.isEmpty();
    }

    public boolean includes(Shuffle shuffle) {
        return includes(shuffle.name());
    }

    /** By a shuffle's name. */
    boolean includes(String name) {
        if (isAll()) {
            return true;
        }
        String id = Shuffle.applicationOf(name);
        return applications.contains(id)
                || applications.contains(Shuffle.listedId(id))
                || applications.contains(PodApplication.idIn(id));
    }

    /** As {@link #parse} reads it. */
    public String format() {
        return String.join(",", applications);
    }
}
