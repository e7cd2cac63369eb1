package io.foreflow.planner;

import io.foreflow.core.settings.Setting;

/** Which of its tools the planner uses. */
public record PlannerSettings(
        @Setting(value = "Choose a spine for each large transfer.", byDefault = "true")
        boolean paths,

        @Setting(value = "Order shuffles and reducers at disks and on links.", byDefault = "true")
        boolean order,

        @Setting(
                value = "Cap the rates of transfers that would otherwise crowd out more urgent ones.",
                byDefault = "true")
        boolean rateCaps) {
    public static final PlannerSettings DEFAULT = new PlannerSettings(true, true, true);
}
