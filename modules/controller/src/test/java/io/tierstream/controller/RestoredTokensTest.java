package io.tierstream.controller;

import static org.assertj.core.api.Assertions.assertThat;

import io.tierstream.protocol.message.Message.Success;
import io.tierstream.protocol.message.RestoreMessage.BeginRestore;
import io.tierstream.protocol.message.RestoreMessage.FinishRestore;
import io.tierstream.protocol.message.SecurityMessage.CreateToken;
import io.tierstream.protocol.message.SecurityMessage.ListTokens;
import io.tierstream.protocol.message.SecurityMessage.Tokens;
import io.tierstream.protocol.model.Permission;
import io.tierstream.protocol.model.Token;
import io.tierstream.protocol.model.TokenInfo;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The token table of a cluster without security, which takes effect when security is enabled. */
class RestoredTokensTest {
    private final TestCluster cluster = TestCluster.startCluster(1);

    @Test
    void restoreRemovesTheInitialTokenAndKeepsLaterOnes() {
        assertThat(listPrincipals()).containsExactly("admin");

        assertThat(cluster.callController(new BeginRestore(1, 1, List.of(0)))).isEqualTo(new Success());
        assertThat(cluster.callController(new FinishRestore(1))).isEqualTo(new Success());
        assertThat(listPrincipals()).isEmpty();

        cluster.callController(new CreateToken(
                "operator", List.of(Permission.CLUSTER_ADMIN), Token.hashSecret(Token.generateSecret())));
        assertThat(cluster.callController(new FinishRestore(1))).isEqualTo(new Success());
        assertThat(listPrincipals()).containsExactly("operator");
    }

    private List<String> listPrincipals() {
        return ((Tokens) cluster.callController(new ListTokens()))
                .tokens().stream().map(TokenInfo::principal).toList();
    }
}
