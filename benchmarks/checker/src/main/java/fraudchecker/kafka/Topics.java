package fraudchecker.kafka;

import java.util.List;

/** The topics of one job instance: a Kafka cluster and a topic name prefix. */
public record Topics(String bootstrapServers, String prefix) {
    public String getPayments() {
        return prefix + "payments";
    }

    public String getScores() {
        return prefix + "scores";
    }

    public String getExpiredHolds() {
        return prefix + "expired-holds";
    }

    public String getMerchantWindows() {
        return prefix + "merchant-windows";
    }

    public String getRejectedPayments() {
        return prefix + "rejected-payments";
    }

    /** Returns the topic in which {@code produce} describes each phase. The job does not use it. */
    public String getManifests() {
        return prefix + "checker-manifests";
    }

    public List<String> getJobTopics() {
        return List.of(getPayments(), getScores(), getExpiredHolds(), getMerchantWindows(), getRejectedPayments());
    }
}
