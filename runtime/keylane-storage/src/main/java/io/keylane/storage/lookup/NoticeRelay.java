package io.keylane.storage.lookup;

import io.keylane.protocol.message.LookupMessage.JobNotice;
import io.keylane.protocol.message.LookupMessage.NoticeRequest;
import io.keylane.protocol.message.LookupMessage.RelayedNotice;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;

/** Keeps each job's last notice in memory, for readers that have missed it. Thread ownership: the main loop. */
public final class NoticeRelay {
    private final Map<Integer, JobNotice> noticesByJobId = new HashMap<>();

    public void recordNotice(JobNotice notice) {
        noticesByJobId.merge(
                notice.version().jobId(), notice, (known, next) -> known.revision() > next.revision() ? known : next);
    }

    public void deleteNotice(int jobId) {
        noticesByJobId.remove(jobId);
    }

    public Optional<RelayedNotice> findResponse(NoticeRequest request) {
        return Optional.ofNullable(noticesByJobId.get(request.knownVersion().jobId()))
                .filter(notice ->
                        notice.version().equals(request.knownVersion()) && notice.revision() > request.knownRevision())
                .map(RelayedNotice::new);
    }
}
