#include "rack/other_leaders.h"

namespace gangway::rack {
namespace {

constexpr uint64_t kDialFee = 4 * kKiB;
constexpr Duration kLookAgain = 100ms;

struct Attempt {
  net::ConnectionPtr connection;
  std::optional<Error> error;
  bool is_abandoned = false;
  CondVar ended;
};

Task<> connect(net::Network& network, proto::LeaderRecord leader,
               std::shared_ptr<Attempt> attempt) {
  attempt->error = co_await try_await(
      network.dial(leader.host(), leader.address(), network.failure_timeout() / 2),
      attempt->connection);
  if (attempt->is_abandoned && attempt->connection)
    attempt->connection->close("it has been replaced");
  attempt->ended.notify();
}

}  // namespace

OtherLeaders::Leader& OtherLeaders::leader_of(const std::string& rack) {
  Leader& leader = leaders_[rack];
  if (!leader.account) leader.account = std::make_shared<GrantAccount>(rack);
  if (!leader.grants) leader.grants = std::make_shared<InboundGrants>(leader.account);
  return leader;
}

Task<proto::Grant> OtherLeaders::take(const proto::AskGrant& request, double bytes_per_second) {
  const Leader& leader = leader_of(request.to_rack());
  if (!leader.account->is_connected()) co_await reach(request.to_rack());
  co_return co_await leader.grants->take(request, bytes_per_second);
}

Task<> OtherLeaders::reach(std::string rack) {
  Leader& leader = leader_of(rack);
  const Semaphore::Permit permit = co_await leader.dialling.acquire();
  if (leader.account->is_connected()) co_return;
  // The result of one attempt to dial holds for all callers that waited for it.
  if (now() < leader.next_attempt) throw Error(Error::kUnknown, "{} has no leader just now", rack);
  const auto error = co_await try_await(open_account(rack, *leader.account));
  leader.next_attempt = now() + kLookAgain;
  if (error) throw Error(*error);
}

Task<> OtherLeaders::open_account(const std::string& rack, GrantAccount& account) {
  const net::ConnectionPtr connection = co_await dial(rack);
  try {
    // This leader would pass each ask on to itself for ever.
    if (connection->peer().rack == network_.identity().rack)
      throw Error(Error::kInvalid, "that is no other rack");
    proto::Holdings holdings = co_await describe_();
    account.use(connection, holdings);
    connection->tell(holdings);
  } catch (const Error& error) {
    connection->close(error.what());
    throw;
  }
}

void OtherLeaders::declare(const std::map<std::string, uint64_t>& adopted,
                           const proto::Holdings& own) {
  for (const auto& [rack, bytes] : adopted) account(rack).adopt(bytes);
  for (const auto& [rack, leader] : leaders_) {
    if (!leader.account->is_connected()) continue;
    proto::Holdings holdings = own;
    if (const auto more = adopted.find(rack); more != adopted.end()) {
      proto::Holdings::Part& part = *holdings.add_held();
      part.set_to_rack(rack);
      part.set_bytes(more->second);
    }
    leader.account->leader()->tell(holdings);
  }
}

// A silent leader is about to be replaced, so this asks the ledger again while it waits.
Task<net::ConnectionPtr> OtherLeaders::dial(const std::string& rack) {
  proto::ElectLeader look;
  look.set_rack(rack);
  for (proto::Leader leader = co_await ledger_.elect_leader(look);;) {
    if (leader.record().host().empty()) throw Error(Error::kUnknown, "{} has no leader yet", rack);
    const auto attempt = std::make_shared<Attempt>();
    const auto has_ended = [&] { return attempt->connection || attempt->error; };
    charge_(kDialFee);
    spawn("dialling a leader", connect(network_, leader.record(), attempt));
    for (const int64_t term = leader.term(); leader.term() <= term;) {
      if (co_await attempt->ended.until(has_ended, now() + kLookAgain)) break;
      co_await try_await(ledger_.elect_leader(look, kLookAgain), leader);
    }
    if (attempt->connection) co_return attempt->connection;
    if (attempt->error) throw Error(*attempt->error);
    attempt->is_abandoned = true;
  }
}

void OtherLeaders::close() {
  for (auto& [rack, leader] : leaders_) {
    if (leader.account->is_connected())
      leader.account->leader()->close("this host no longer leads");
  }
}

}  // namespace gangway::rack
