// Settles and reads through generated clients. `.ci/generated` runs it with each HTTP library.

import java.io.File;

public class Use {
  static void check(boolean holds, Object what) {
    if (!holds) throw new AssertionError(what);
  }

  public static void main(String[] arguments) throws Exception {
    String id = arguments[0], url = System.getenv("GATEWAY"), token = System.getenv("TOKEN");
    var toGateway = new gateway.ApiClient();
    var toValidator = new validator.ApiClient();
    //native toGateway.updateBaseUri(url);
    //native toGateway.setRequestInterceptor(it -> it.header("Authorization", "Bearer " + token));
    //native toValidator.updateBaseUri(System.getenv("VALIDATOR"));
    //okhttp-gson toGateway.setBasePath(url).setBearerToken(token);
    //okhttp-gson toValidator.setBasePath(System.getenv("VALIDATOR"));

    var venue = new gateway.api.DefaultApi(toGateway);
    var report = venue.settle(id, new File("cycle.jsonl"), null, null, null, null);
    var failures = report.getFailures();
    check(failures.get(0).getOutcome().getOutcomeObject().getFailed().getString().equals("unbalanced"), report);
    var lacking = failures.get(1).getOutcome().getOutcomeObject().getFailed().getFailureObject();
    check(lacking.getInsufficientFunds().getAccount() == 4, report);
    var batch = venue.lookUp(id).getBatches().get(0);
    check(batch.getOutcomes().get(0).getString().equals("ok"), batch);
    check(venue.receipts(id).get(0).getBatch().getTxs().get(0).getRef().equals("T-1"), "receipts");

    var event = venue.events("0", null).getEvents().get(0);
    check(event.getDelta().equals("-5"), event);
    check(Math.abs(event.getTimestamp() - System.currentTimeMillis()) < 3_600_000, event);
    var pledge = venue.account(9L).getAccount().getRestriction().getRestrictionObject().getPledged();
    check(pledge.getUntil() == 4_102_444_800_000L, pledge);
    check(venue.account(4_000_000_000L).getAccount() == null, "an account that is not open");
    check(venue.accounts("7-9").getAccounts().get("7").getBalance().equals("1000000"), "accounts");

    var chain = new validator.api.VenuesApi(toValidator);
    check(chain.account(7L, null, true, null, null).getAccount().getBalance().equals("1000000"), "account");
    var receipt = chain.lookup(0, batch.getFirstNonce(), batch.getHeight(), null).getCommitted();
    check(receipt.getCertified().getHeader().getTimestamp().equals(batch.getTimestamp()), receipt);
    check(!chain.log(batch.getHeight(), null, 1L, null).getHeights().get(0).getBatches().isEmpty(), "log");
    check(new validator.api.OperatorsApi(toValidator).status().getPeers().size() == 4, "status");
    System.exit(0);
  }
}
