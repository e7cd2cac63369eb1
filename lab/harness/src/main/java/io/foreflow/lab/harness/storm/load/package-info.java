/** The load process, which plays thousands of agents and their switches. */
package io.foreflow.lab.harness.storm.load;
