/** A second job of a cluster. It has the code and the arguments of {@link LedgerJob} under another name. */
public final class AuditJob extends LedgerJob {
    @Override
    public String getName() {
        return "audit";
    }
}
