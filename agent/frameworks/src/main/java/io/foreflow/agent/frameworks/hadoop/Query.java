package io.foreflow.agent.frameworks.hadoop;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a reducer asks of one host: its partition of some maps of one job, to be sent in this order. */
record Query(int partition, List<Attempt> maps) {

    /** As Hadoop's fetcher writes it. */
    private static final Pattern TARGET =
            Pattern.compile("/mapOutput\\?job=job_([\\d_]+)&reduce=(\\d{1,9})&map=([\\w,]+)(?:&keepAlive=\\w+)?");

    /** Takes a request's path and query. Null for any other request. */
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
