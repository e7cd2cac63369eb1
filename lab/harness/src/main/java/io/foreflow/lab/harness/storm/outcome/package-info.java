/** What load processes measure, and the driver adds up. */
package io.foreflow.lab.harness.storm.outcome;
