#include "etcd/client.h"

#include <absl/strings/escaping.h>

#include "etcd/gateway.h"

namespace gangway::etcd {
namespace {

// A transaction takes 5 to 10 ms. One that was forwarded to a dead leader is never answered.
constexpr Duration kSlow = 250ms;
constexpr Duration kMinSearchInterval = 1s;  // for the leader

constexpr int kEntriesInPage = 4000;
constexpr const char* kRangePath = "/v3/kv/range";
constexpr Duration kSlowForPage = 2s;
constexpr Duration kPageTimeout = 20s;

// As a key and as the end of a range, one zero byte means "the first" and "the last".
constexpr std::string_view kFirstKey = "AA==";
constexpr std::string_view kTilde = "fg==";

// Removing a key that never exists sends a transaction through the log without making a revision.
constexpr std::string_view kNoKey = "/gangway/nothing";

std::string encode(std::string_view bytes) {
  return absl::Base64Escape({bytes.data(), bytes.size()});
}

std::string bytes_in(const Json& object, const char* field) {
  std::string bytes;
  if (!absl::Base64Unescape(object.value(field, ""), &bytes)) {
    throw Error(Error::kUnknown, "the store sent a {} that is not base64", field);
  }
  return bytes;
}

const Json& part_of(const Json& object, const char* field) {
  static const Json kAbsent;  // null, which iterates as empty
  const auto found = object.find(field);
  return found == object.end() ? kAbsent : *found;
}

Entry entry_from(const Json& pair) {
  return {bytes_in(pair, "key"), bytes_in(pair, "value"),
          static_cast<Revision>(number_in(pair, "mod_revision"))};
}

Revision revision_of(const Json& reply) { return number_in(part_of(reply, "header"), "revision"); }

Json removal(std::string_view key) { return {{"request_delete_range", {{"key", encode(key)}}}}; }

std::string request_for(const Transaction& transaction) {
  Json request = Json::object();
  for (const auto& [key, revision] : transaction.expect) {
    request["compare"].push_back(
        {{"key", encode(key)}, {"target", "MOD"}, {"mod_revision", std::to_string(revision)}});
    request["failure"].push_back({{"request_range", {{"key", encode(key)}}}});
  }
  for (const auto& [key, value] : transaction.writes) {
    request["success"].push_back(
        value ? Json{{"request_put", {{"key", encode(key)}, {"value", encode(*value)}}}}
              : removal(key));
  }
  if (transaction.writes.empty()) request["success"].push_back(removal(kNoKey));
  return request.dump();
}

size_t position_of(const std::string& name, const Members& members) {
  return std::distance(members.begin(), members.find(name)) % members.size();
}

Task<> ask_health(Gateway& member, Client::MemberHealth& health) {
  health = {.name = member.name(), .address = member.address()};
  try {
    const Json status = co_await member.call("/v3/maintenance/status", "{}", now() + 1s);
    const uint64_t leader = number_in(status, "leader");
    health.id = number_in(part_of(status, "header"), "member_id");
    health.term = number_in(status, "raftTerm");
    health.leader = leader != 0 && leader == health.id;
    health.learner = status.value("isLearner", false);
    health.voting = !health.learner && leader != 0;
    if (health.learner) {
      health.last_error = "it is catching up, and has no vote yet";
    } else if (leader == 0) {
      health.last_error = "it knows of no leader";
    } else if (status.contains("errors")) {
      health.last_error = status["errors"].dump();
    }
    health.healthy = health.last_error.empty();
  } catch (const std::exception& failure) {
    health.last_error = failure.what();
  }
}

}  // namespace

Client::Client(net::Credentials& credentials, const Members& members)
    : watched_(position_of(credentials.identity().name, members)),
      hedge_(members.size(), watched_) {
  for (const auto& [name, address] : members) {
    members_.push_back(std::make_unique<Gateway>(credentials, name, address));
  }
}

Client::~Client() = default;

Task<Json> Client::call(std::string path, std::string request, Duration timeout) {
  const Duration slow = path == kRangePath ? kSlowForPage : kSlow;
  return hedge_.ask<Json>(slow, timeout, [this, path, request](size_t member, Time deadline) {
    return members_[member]->call(path, request, deadline);
  });
}

// Every transaction waits for the leader's disk. One that is sent to a follower also waits for that
// follower's, which may be slow.
void Client::note_answer(const Json& header) {
  const bool from_leader = number_in(header, "member_id") == leader_.id &&
                           number_in(header, "raft_term") == leader_.term;
  if (from_leader || members_.size() == 1 || now() < next_search_) return;
  next_search_ = now() + kMinSearchInterval;
  spawn("finding the store's leader", find_leader());
}

Task<> Client::find_leader() {
  const std::vector<MemberHealth> members = co_await health();
  for (size_t i = 0; i < members.size(); ++i) {
    if (!members[i].leader) continue;
    leader_ = members[i];
    hedge_.prefer(i);
  }
}

Task<Outcome> Client::transact(Transaction transaction, Duration timeout) {
  const Json reply = co_await call("/v3/kv/txn", request_for(transaction), timeout);
  note_answer(part_of(reply, "header"));
  Outcome outcome{.succeeded = reply.value("succeeded", false), .revision = revision_of(reply)};
  if (outcome.succeeded) co_return outcome;
  for (const auto& [key, revision] : transaction.expect) outcome.found[key].key = key;
  for (const Json& response : part_of(reply, "responses")) {
    for (const Json& pair : part_of(part_of(response, "response_range"), "kvs")) {
      const Entry entry = entry_from(pair);
      outcome.found[entry.key] = entry;
    }
  }
  co_return outcome;
}

Task<Revision> Client::read_all(std::function<void(std::vector<Entry>)> page) {
  const Revision revision = (co_await transact({})).revision;
  Json request = {{"key", kFirstKey},
                  {"range_end", kTilde},
                  {"limit", kEntriesInPage},
                  {"revision", std::to_string(revision)}};
  for (bool more = true; more;) {
    const Json reply = co_await call(kRangePath, request.dump(), kPageTimeout);
    std::vector<Entry> entries;
    for (const Json& pair : part_of(reply, "kvs")) entries.push_back(entry_from(pair));
    more = reply.value("more", false) && !entries.empty();
    if (more) request["key"] = encode(entries.back().key + '\0');
    page(std::move(entries));
  }
  co_return revision;
}

Task<> Client::watch(Revision after, Duration silence,
                     std::function<void(std::vector<Change>)> changes) {
  const Json request = {
      {"create_request",
       {{"key", kFirstKey}, {"range_end", kTilde}, {"start_revision", std::to_string(after + 1)}}}};
  Gateway& member = *members_[watched_];
  watched_ = (watched_ + 1) % members_.size();  // for the next watch, since this one can only fail
  co_await member.stream("/v3/watch", request.dump(), silence, [&](const Json& line) {
    const Json& result = part_of(line, "result");
    if (number_in(result, "compact_revision") != 0) {
      throw Error(Error::kNotFound, "the store no longer has the changes after {}", after);
    }
    if (!result.is_object() || result.value("canceled", false)) {
      throw Error(Error::kUnknown, "{:.300}", line.dump());
    }
    std::vector<Change> batch;
    for (const Json& event : part_of(result, "events")) {
      batch.push_back({entry_from(part_of(event, "kv")), event.value("type", "") == "DELETE"});
    }
    if (!batch.empty()) changes(std::move(batch));
  });
}

Task<std::vector<Client::MemberHealth>> Client::health() {
  std::vector<MemberHealth> health(members_.size());
  TaskGroup asking;
  for (size_t i = 0; i < members_.size(); ++i) asking.start(ask_health(*members_[i], health[i]));
  co_await asking.join();
  co_return health;
}

}  // namespace gangway::etcd
