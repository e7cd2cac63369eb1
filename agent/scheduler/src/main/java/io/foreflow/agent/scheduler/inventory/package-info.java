/** What lies on this host: its shuffles and map outputs, and how far their reducers have come. */
package io.foreflow.agent.scheduler.inventory;
