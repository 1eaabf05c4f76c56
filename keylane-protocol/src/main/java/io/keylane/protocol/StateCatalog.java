package io.keylane.protocol;

import java.util.List;

/** Every state that a job has ever declared. The list only grows; an index is the state id in storage keys. */
public record StateCatalog(List<StateSchema> schemas) {
    /** Returns the id of a state, or of the operator's timers if {@code state} is empty. */
    public int getStateId(String operator, String state) {
        for (int stateId = 0; stateId < schemas.size(); stateId++) {
            if (schemas.get(stateId).operator().equals(operator)
                    && schemas.get(stateId).state().equals(state)) {
                return stateId;
            }
        }
        throw new IllegalArgumentException("The catalog has no state='%s' of operator='%s'".formatted(state, operator));
    }
}
