/** Gives each fetch its rank, class and path, by the controller's plan or without one. */
package io.foreflow.agent.scheduler.order;
