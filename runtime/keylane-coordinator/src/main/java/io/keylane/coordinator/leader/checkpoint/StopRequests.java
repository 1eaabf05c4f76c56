package io.keylane.coordinator.leader.checkpoint;

import io.keylane.coordinator.admin.StopResponse;
import io.keylane.coordinator.state.JobRecord;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** The admin requests that wait for one job to stop. A stop continues until its requests are completed or cancelled. */
public final class StopRequests {
    private final List<CompletableFuture<StopResponse>> requests = new ArrayList<>();

    /** Those of {@code requests} that an import has made. */
    private final List<CompletableFuture<StopResponse>> importRequests = new ArrayList<>();

    public void addRequest(CompletableFuture<StopResponse> request) {
        requests.add(request);
    }

    public void addImportRequest(CompletableFuture<StopResponse> request) {
        addRequest(request);
        importRequests.add(request);
    }

    public boolean isOnlyForImport() {
        importRequests.removeIf(CompletableFuture::isDone);
        return hasRequest() && importRequests.size() == requests.size();
    }

    public boolean hasRequest() {
        requests.removeIf(CompletableFuture::isDone);
        return !requests.isEmpty();
    }

    public void completeRequests(JobRecord job) {
        requests.forEach(request ->
                request.complete(new StopResponse(job.name(), job.getCompleted().toString())));
    }

    public void failRequests(RuntimeException cause) {
        requests.forEach(request -> request.completeExceptionally(cause));
    }
}
