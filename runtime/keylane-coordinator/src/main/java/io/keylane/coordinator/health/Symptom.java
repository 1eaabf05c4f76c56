package io.keylane.coordinator.health;

import io.keylane.coordinator.admin.Incident;

/** Why a worker should have no tasks. {@code description} continues a sentence that starts with the worker's name. */
public record Symptom(Incident.Cause cause, String description) {}
