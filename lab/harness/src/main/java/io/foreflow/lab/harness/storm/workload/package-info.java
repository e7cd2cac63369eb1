/** What storms and nights consist of. Every process works it out alike. */
package io.foreflow.lab.harness.storm.workload;
