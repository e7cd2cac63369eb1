package io.foreflow.lab.checker;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * An agent knows only what marks it has asked for. What really left its host with one is told by the forwarder, which knows no
 * agent and no leader.
 */
final class MarkedPackets {
    static final String EVENT = "sent_marked";

    private MarkedPackets() {}

    /** Takes events in order of time, and makes each forwarder's a deed of its host's agent, in the term that the agent last heard. */
    static List<HistoryEvent> blameAgents(List<HistoryEvent> events) {
        Map<String, Long> terms = new HashMap<>();
        for (HistoryEvent event : events) {
            if (event.name().equals("epoch_accepted")) {
                terms.put(event.node(), event.term());
            } else if (event.name().equals(EVENT)) {
                String agent = event.node().replace("forwarder", "agent");
                ((ObjectNode) event.fields()).put("node", agent).put("term", terms.getOrDefault(agent, 0L));
            }
        }
        return events;
    }
}
