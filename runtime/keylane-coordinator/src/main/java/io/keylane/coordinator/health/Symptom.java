package io.keylane.coordinator.health;

import io.keylane.coordinator.state.StoredIncident;

/** Why a worker should have no tasks. {@code description} continues a sentence that starts with the worker's name. */
public record Symptom(StoredIncident.Cause cause, String description) {}
