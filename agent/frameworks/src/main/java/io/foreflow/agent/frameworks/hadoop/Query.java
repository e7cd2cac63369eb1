package io.foreflow.agent.frameworks.hadoop;

import java.util.ArrayList;
import java.util.List;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** What a reducer asks of one host: its partition of some maps of one job, to be sent in this order. */
record Query(int partition, List<OutputName> maps) {

    /** As the fetchers write it. Tez asks this server for a range of partitions one by one. */
    private static final Pattern TARGET = Pattern.compile(
            "/mapOutput\\?job=job_([\\d_]+)(?:&dag=\\d+)?&reduce=(\\d{1,9})&map=([\\w,]+)(?:&keepAlive=\\w+)?");

    /** Takes a request's path and query. Null for any other request. */
    static @Nullable Query ofTarget(String target, List<Traits> frameworks) {
        Matcher line = TARGET.matcher(target);
        if (!line.matches()) {
            return null;
        }
        List<OutputName> maps = new ArrayList<>();
        for (String name : line.group(3).split(",", -1)) {
            OutputName map = OutputName.parse(name, frameworks);
            if (map == null || !map.job().equals(line.group(1))) {
                return null;
            }
            maps.add(map);
        }
        return new Query(Integer.parseInt(line.group(2)), maps);
    }
}
