package io.foreflow.agent.frameworks.hadoop;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a reducer asks of one host: its partition of some maps of one job, to be sent in this order. */
public record Query(int partition, List<Attempt> maps) {
    public static final String METHOD = "GET ";

    private static final Pattern LINE = Pattern.compile(METHOD + "(?:http://[^/ ]+)?(\\S+) HTTP/");
    /** As Hadoop's fetcher writes it. */
    private static final Pattern TARGET =
            Pattern.compile("/mapOutput\\?job=job_([\\d_]+)&reduce=(\\d{1,9})&map=([\\w,]+)(?:&keepAlive=\\w+)?");

    /** Takes the head of an HTTP request. Null for any other request. */
    public static @Nullable Query parse(String head) {
        Matcher line = LINE.matcher(head);
        return line.lookingAt() ? ofTarget(line.group(1)) : null;
    }

    /** The same for its path and query alone. */
    static @Nullable Query ofTarget(String target) {
        Matcher line = TARGET.matcher(target);
        if (!line.matches()) {
            return null;
        }
        List<Attempt> maps = new ArrayList<>();
        for (String name : line.group(3).split(",", -1)) {
            Attempt map = Attempt.parse(name);
            if (map == null || !map.isMap() || !map.job().equals(line.group(1))) {
                return null;
            }
            maps.add(map);
        }
        return new Query(Integer.parseInt(line.group(2)), maps);
    }
}
