// Describes the transactional ID that has a topic's name, before and after it ends its transaction.

import java.util.List;
import java.util.Map;
import org.apache.kafka.clients.admin.Admin;
import org.apache.kafka.clients.admin.FenceProducersOptions;
import org.apache.kafka.common.TopicPartition;

public class TransactionAdmin {
    public static void main(String[] arguments) throws Exception {
        String name = arguments[1];
        try (var admin = Admin.create(Map.of("bootstrap.servers", arguments[0]))) {
            printDescriptions(admin, name);
            admin.fenceProducers(List.of(name), new FenceProducersOptions().timeoutMs(60_000)).all().get();
            printDescriptions(admin, name);
        }
    }

    static void printDescriptions(Admin admin, String name) throws Exception {
        var listings = admin.listTransactions().all().get().stream().filter(item -> item.transactionalId().equals(name));
        System.out.println("listed: " + listings.map(item -> item.state()).toList());
        var transaction = admin.describeTransactions(List.of(name)).description(name).get();
        System.out.printf("described: %s %d %s%n",
                transaction.state(), transaction.transactionTimeoutMs(), transaction.topicPartitions());
        var partition = new TopicPartition(name, 0);
        for (var producer : admin.describeProducers(List.of(partition)).partitionResult(partition).get().activeProducers()) {
            System.out.printf("producer: %b %d %s%n", producer.producerId() == transaction.producerId(),
                    producer.lastSequence(), producer.currentTransactionStartOffset());
        }
    }
}
