package io.foreflow.lab.checker;

import com.fasterxml.jackson.databind.JsonNode;
import java.util.ArrayList;
import java.util.List;

/** A fault that the lab caused. It took hold between {@code earliestUs} and {@code latestUs}. */
record Fault(HistoryEvent began, List<String> nodes, long earliestUs, long latestUs, long endUs) {
    static List<Fault> allIn(Recording recording) {
        List<Fault> faults = new ArrayList<>();
        for (HistoryEvent began : recording.all("fault_began")) {
            List<String> nodes =
                    began.field("nodes").valueStream().map(JsonNode::asText).toList();
            long endUs = recording.all("fault_ended").stream()
                    .filter(ended -> ended.number("fault") == began.number("fault"))
                    .mapToLong(HistoryEvent::atUs)
                    .findFirst()
                    .orElse(Long.MAX_VALUE);
            faults.add(new Fault(began, nodes, began.number("from_us"), began.atUs(), endUs));
        }
        return faults;
    }

    boolean removesController() {
        return began.field("removes_controller").asBoolean();
    }

    boolean strikesControllers() {
        return nodes.stream().anyMatch(node -> node.startsWith("controller"));
    }

    boolean strikesAgentAlone() {
        return began.text("target").endsWith("/agent");
    }

    boolean pauses(String node) {
        return began.text("kind").equals("pause") && nodes.contains(node);
    }

    long overlapUs(long fromUs, long toUs) {
        return Math.max(0, Math.min(toUs, endUs) - Math.max(fromUs, earliestUs));
    }
}
