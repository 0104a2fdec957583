#include "ledger/client/client.h"

#include <spdlog/spdlog.h>

#include "ledger/client/slow_request.h"
#include "ledger/rules/reserve.h"
#include "net/parse.h"
#include "net/reply_digest.h"
#include "proto/disks.pb.h"

namespace gangway::ledger {
namespace {

// When to ask a second control host. Every copy of a call, and its reply, crosses the uplink.
constexpr Duration kSlowForGuest = 100ms;
constexpr Duration kSlowForLeader = 200ms;
constexpr Duration kSlowOtherwise = 1s;
// A dispute lasts until an administrator acts, and callers repeat a call that got no answer at
// once.
constexpr Duration kDelayInDispute = 1s;

constexpr size_t kLeastPiece = 3 * kKiB;  // no reply is cut below this
// A handover adds an image to a record, and should not need a second call for that.
constexpr size_t kGrowthInHandover = kKiB;

// A message's bytes with its envelope, its headers and the acknowledgements of the other side's.
size_t on_the_wire(size_t bytes, size_t other_side, size_t packet_headers) {
  return bytes + (bytes / 20 + other_side / 20 + 300) * packet_headers / net::kPacketHeaders;
}

// Replies of one kind grow slowly, or differ as much as two guests' records do.
size_t allowance_after(size_t last_reply_bytes) { return last_reply_bytes * 9 / 8 + 768; }

std::string describe_dispute(const proto::StoreMark& found, const proto::StoreMark& seen) {
  return fmt::format(
      "WRONG STORE: store {:016x} is {}. This host starts, ends and deletes nothing until the "
      "right one is back; see docs/store.md",
      found.store(),
      seen.store() == 0               ? "disputed by other hosts"
      : found.store() == seen.store() ? "older than what this host has seen"
                                      : fmt::format("not this host's, {:016x}", seen.store()));
}

}  // namespace

// Hosts spread themselves over the control hosts by name.
Client::Client(net::Network& network, std::vector<std::string> control_addresses, Path mark_file)
    : network_(network),
      addresses_(std::move(control_addresses)),
      hedge_(addresses_.size(),
             std::hash<std::string>()(network.identity().name) % addresses_.size()),
      connections_(addresses_.size()),
      dialling_(addresses_.size()),
      mark_(std::move(mark_file)) {}

struct Client::Try {
  proto::CallTerms terms;
  size_t request_bytes = 0;
  size_t packet_headers = 0;
  Urgent urgent = Urgent::kNo;
  // Taken in advance, so that the wait is not taken for slowness.
  std::optional<CallPacer::Grant> first_grant;
  std::set<size_t> asked;  // the control hosts whose copies got a grant
  bool over = false;

  CallBytes cost(size_t handshake, size_t reply_bytes) const {
    return {.out = handshake + on_the_wire(request_bytes, reply_bytes, packet_headers),
            .in = handshake + on_the_wire(reply_bytes, request_bytes, packet_headers)};
  }
};

size_t Client::handshake_bytes(size_t control_host) const {
  const net::ConnectionPtr connection = connections_[control_host].lock();
  return dialling_[control_host] > 0 || (connection && connection->is_open()) ? 0 : kHandshakeBytes;
}

// A copy that gets no answer may hold all of the host's share until its try is over. If the next
// try began with the same control host, no other would ever be asked.
void Client::prefer_unasked(const Try& attempt, size_t first) {
  for (size_t i = 0; i < addresses_.size() && hedge_.preferred() == first; ++i) {
    const size_t control_host = (first + i) % addresses_.size();
    if (!attempt.asked.contains(control_host)) return hedge_.prefer(control_host);
  }
}

Task<CallPacer::Grant> Client::await_grant(std::shared_ptr<Try> attempt,
                                           std::optional<size_t> control_host) {
  if (pacer == nullptr) co_return CallPacer::Grant();
  const size_t reply_bytes = attempt->terms.max_reply_bytes();
  CallPacer::Ask ask;
  ask.urgent = attempt->urgent;
  ask.cost = [&] {
    return attempt->cost(handshake_bytes(control_host.value_or(hedge_.preferred())), reply_bytes);
  };
  ask.spare = reply_bytes - std::min(reply_bytes, kLeastPiece);
  ask.is_wanted = [&] { return !attempt->over; };
  co_return co_await pacer->acquire(ask);
}

Task<net::ConnectionPtr> Client::shared_connection(size_t control_host) {
  net::ConnectionPtr connection;
  ++dialling_[control_host];
  const auto unreachable =
      co_await try_await(network_.shared("", addresses_[control_host]), connection);
  --dialling_[control_host];
  if (unreachable) throw Error(*unreachable);
  if (connections_[control_host].lock() != connection && connection->is_open())
    packet_headers_ = std::max(packet_headers_, connection->tcp_info().packet_headers);
  connections_[control_host] = connection;
  co_return connection;
}

template <typename Reply, typename Request>
Task<net::WithPayload<Reply>> Client::send(Request request, std::shared_ptr<Try> attempt,
                                           size_t control_host, Time deadline) {
  std::optional<CallPacer::Grant> grant = std::exchange(attempt->first_grant, std::nullopt);
  if (!grant) grant = co_await await_grant(attempt, control_host);
  attempt->asked.insert(control_host);
  proto::CallTerms terms = attempt->terms;
  terms.set_max_reply_bytes(terms.max_reply_bytes() - grant->cut);
  CallBytes used;
  net::WithPayload<Reply> answer;
  net::ConnectionPtr connection;
  const bool is_slow = grant->pace != 0;  // so no other call may wait behind it
  const auto exchange = [&]() -> Task<> {
    if (attempt->over) throw Error(Error::kUnknown, "its grant came too late");
    const size_t handshake = is_slow ? kHandshakeBytes : handshake_bytes(control_host);
    used = {handshake, handshake};
    if (is_slow) {
      connection = co_await network_.dial("", addresses_[control_host]);
      connection->pace_with(std::make_shared<SlowRequest>(*grant));
    } else {
      connection = co_await shared_connection(control_host);
    }
    if (now() >= deadline) throw Error(Error::kUnknown, "connecting took too long");
    used = attempt->cost(handshake, terms.max_reply_bytes());  // a reply may still come
    const Buffer payload = Buffer::copy_of(as_bytes(terms.SerializeAsString()));
    answer = co_await connection->call_with<Reply>(request, payload, deadline - now());
    used = attempt->cost(handshake, answer.body.ByteSizeLong() + answer.payload.size());
  };
  const auto error = co_await try_await(exchange());
  if (is_slow && connection) connection->close("its call has ended");
  grant->release(used);
  if (error) throw Error(*error);
  co_return answer;
}

template <typename Reply, typename Request>
Task<std::pair<Reply, proto::StoreStamp>> Client::try_call(const Request& request, Duration slow,
                                                           Urgent urgent, Duration timeout,
                                                           proto::CallTerms terms) {
  using Answer = net::WithPayload<Reply>;
  const auto attempt = std::make_shared<Try>();
  attempt->terms = std::move(terms);
  attempt->request_bytes = request.ByteSizeLong();
  attempt->packet_headers = packet_headers_;
  attempt->urgent = urgent;
  attempt->first_grant = co_await await_grant(attempt, std::nullopt);
  const proto::StoreMark& mark = *attempt->terms.mutable_mark() = mark_.get();
  const auto ask = [this, request, attempt](size_t control_host, Time deadline) {
    return send<Reply>(request, attempt, control_host, deadline);
  };
  Answer answer;
  const size_t first = hedge_.preferred();
  const Duration sending =
      SlowRequest::time_for(attempt->cost(kHandshakeBytes, 0).out, *attempt->first_grant);
  const auto error =
      co_await try_await(hedge_.ask<Answer>(sending + slow, sending + timeout, ask), answer);
  attempt->over = true;
  if (const auto unused = std::exchange(attempt->first_grant, std::nullopt)) unused->release({});
  if (error && error->kind() == Error::kUnknown) prefer_unasked(*attempt, first);
  if (error) throw Error(*error);
  proto::StoreStamp stamp;
  if (!stamp.ParseFromArray(answer.payload.data(), static_cast<int>(answer.payload.size()))) {
    throw Error(Error::kUnknown, "a control host sent a malformed stamp");
  }
  note(stamp, mark);
  if (stamp.disputed()) {
    co_await sleep(std::min(timeout, kDelayInDispute));
    throw Error(Error::kUnknown, "{}", describe_dispute(stamp.latest(), mark));
  }
  co_return std::pair(std::move(answer.body), std::move(stamp));
}

template <typename Reply, typename Request>
Task<Reply> Client::call(Request request, Duration slow, Urgent urgent, Duration timeout,
                         std::string kept_as) {
  size_t& usual_bytes = last_reply_bytes_[request.GetTypeName()];
  Known known = kept_.contains(kept_as) ? kept_[kept_as] : Known();
  size_t expected = known.bytes.empty() ? usual_bytes : 0;
  if (std::is_same_v<Reply, proto::GuestReply> && urgent == Urgent::kYes)
    expected += kGrowthInHandover;
  for (;;) {
    proto::CallTerms terms;
    if (pacer != nullptr) terms.set_max_reply_bytes(allowance_after(expected));
    terms.set_known_digest(known.digest);
    terms.set_known_bytes(known.bytes.size());
    auto [reply, stamp] = co_await try_call<Reply>(request, slow, urgent, timeout, terms);
    expected = stamp.withheld_bytes() + reply.ByteSizeLong();
    usual_bytes = std::max(expected, usual_bytes * 7 / 8);
    known.digest = stamp.digest();
    if (stamp.withheld_bytes() != 0) {
      if (stamp.piece_offset() != known.bytes.size()) known.bytes.clear();  // the reply has changed
      known.bytes += stamp.piece();
      if (known.bytes.size() < stamp.withheld_bytes()) continue;
      if (!net::parse_from_peer(known.bytes, reply))
        throw Error(Error::kUnknown, "a control host sent a malformed reply");
    }
    kept_.erase(kept_as);
    if (kept_as.empty() || expected == 0) co_return std::move(reply);
    // Parsing drops the fields that this release does not know, and the digest covers those too.
    if (stamp.withheld_bytes() == 0) known.bytes = net::serialize_reply(reply);
    if (net::digest_of_reply(known.bytes) == known.digest) kept_[kept_as] = std::move(known);
    co_return std::move(reply);
  }
}

void Client::note(const proto::StoreStamp& stamp, const proto::StoreMark& sent) {
  const proto::StoreMark& latest = stamp.latest();
  const proto::StoreMark& kept = mark_.get();
  // Replies overtake each other. Only a store that an administrator accepted may lower the mark.
  const bool is_unchanged = sent.SerializeAsString() == kept.SerializeAsString();
  if (stamp.disputed() && !is_unchanged) return;
  if (stamp.keep() && !stamp.disputed() && (is_unchanged || latest.revision() > kept.revision())) {
    mark_.set(latest);
  }
  const uint64_t last_store = std::exchange(store_, latest.store());
  if (std::exchange(disputed_, stamp.disputed()) == disputed_) {
    if (last_store == 0 || last_store == store_) return;
  } else if (disputed_) {
    spdlog::critical("{}", describe_dispute(latest, sent));
  } else {
    spdlog::info("this host follows the store again");
  }
  on_store_changed();
}

Task<std::optional<proto::GuestRecord>> Client::change(proto::ChangeGuest change, Duration timeout,
                                                       Urgent urgent) {
  auto reply = co_await call<proto::GuestReply>(std::move(change), kSlowForGuest, urgent, timeout);
  if (!reply.has_record()) co_return std::nullopt;
  co_return std::move(*reply.mutable_record());
}

Task<> Client::send_stats(proto::ReportMoveStats stats) {
  co_await call<proto::Done>(std::move(stats), kSlowOtherwise, Urgent::kSoon);
}

Task<> Client::register_host(proto::HostRecord host) {
  proto::RegisterHost request;
  *request.mutable_host() = host;
  for (;;) {
    const auto reply = co_await call<proto::Registration>(request, kSlowOtherwise);
    if (reply.host().SerializeAsString() == host.SerializeAsString()) co_return;
    if (reply.revision() != 0) co_await check_has_gone(reply.host(), host);
    request.set_revision(reply.revision());
  }
}

// Machines that were made from one image may have the same id, so the ledger cannot tell them
// apart.
Task<> Client::check_has_gone(proto::HostRecord before, proto::HostRecord own) {
  if (before.boot_id() == own.boot_id() || before.address() == own.address()) co_return;
  const auto ask = [&]() -> Task<proto::Registration> {
    const net::ConnectionPtr other = co_await network_.shared(before.name(), before.address());
    co_return co_await other->call<proto::Registration>(proto::CheckIn(), kCallTimeout);
  };
  proto::Registration answer;
  co_await try_await(ask(), answer);
  if (answer.host().boot_id() != before.boot_id()) co_return;
  throw Error(Error::kConflict,
              "another daemon runs as {} at {}; give each host a name and a certificate of its own",
              before.name(), before.address());
}

// It is urgent, since a wrong store is believed unless hosts dispute it in time.
Task<proto::HostRecord> Client::check_in() {
  co_return (co_await call<proto::Registration>(proto::CheckIn(), kSlowOtherwise, Urgent::kYes))
      .host();
}

Task<proto::HostAssignments> Client::assignments() {
  proto::ListAssignments request;
  for (const std::string& gang : stored_gangs()) request.add_gangs(gang);
  request.mutable_former_names()->Add(former_names.begin(), former_names.end());
  return call<proto::HostAssignments>(std::move(request), kSlowOtherwise, Urgent::kNo, kCallTimeout,
                                      "assignments");
}

Task<proto::GangAccess> Client::check_gang(std::string gang) {
  proto::CheckGang request;
  request.set_gang(gang);
  return call<proto::GangAccess>(std::move(request), kSlowForLeader, Urgent::kNo, kCallTimeout,
                                 "access " + gang);
}

Task<proto::StagingAccess> Client::check_staging(std::string gang, std::string guest) {
  proto::CheckStaging request;
  request.set_gang(std::move(gang));
  request.set_guest(std::move(guest));
  return call<proto::StagingAccess>(std::move(request), kSlowOtherwise);
}

Task<> Client::check_shutdown(proto::CheckShutdown question) {
  co_await call<proto::Done>(std::move(question), kSlowOtherwise);
}

Task<std::string> Client::vault_key(std::string gang) {
  proto::GetVaultKey request;
  request.set_gang(std::move(gang));
  co_return (co_await call<proto::VaultKey>(request, kSlowForLeader)).rack_key();
}

Task<proto::SavedDomain> Client::saved_domain(std::string guest) {
  proto::GetSavedDomain request;
  request.set_guest(std::move(guest));
  return call<proto::SavedDomain>(std::move(request), kSlowOtherwise);
}

Task<std::string> Client::locate_domain(uint64_t move) {
  constexpr Duration kTimeout = 15s;  // the coordinator asks several hosts
  proto::LocateDomain request;
  request.set_move(move);
  co_return (co_await call<proto::DomainLocation>(request, kCallTimeout, Urgent::kNo, kTimeout))
      .host();
}

Task<> Client::check_old_copy(std::string uuid, std::string new_host) {
  constexpr Duration kTimeout = 15s;  // the coordinator asks several hosts
  proto::CheckOldCopy request;
  request.set_uuid(std::move(uuid));
  request.set_new_host(std::move(new_host));
  co_await call<proto::Done>(request, kCallTimeout, Urgent::kNo, kTimeout);
}

Task<proto::Objections> Client::ask_autostarts(proto::AskAutostarts question, Duration timeout) {
  return call<proto::Objections>(std::move(question), kCallTimeout, Urgent::kNo, timeout);
}

Task<proto::Peers> Client::list_peers() {
  return call<proto::Peers>(proto::ListPeers(), kSlowOtherwise);
}

Task<proto::NovaKeeper> Client::nova_keeper(std::string uuid) {
  proto::AskNovaKeeper request;
  request.set_uuid(std::move(uuid));
  return call<proto::NovaKeeper>(std::move(request), kSlowOtherwise);
}

Task<proto::GoingDown> Client::going_down() {
  return call<proto::GoingDown>(proto::AskGoingDown(), kSlowOtherwise);
}

Task<bool> Client::store_notices(proto::Notices notices) {
  co_return (co_await call<proto::Notices>(notices, kSlowOtherwise)).id() == notices.id();
}

Task<proto::Leader> Client::elect_leader(proto::ElectLeader election, Duration timeout) {
  const bool leads = election.action() == proto::ElectLeader::CONFIRM || !election.rack().empty();
  return call<proto::Leader>(std::move(election), kSlowForLeader,
                             leads ? Urgent::kLeader : Urgent::kYes, timeout);
}

}  // namespace gangway::ledger
