#include "etcd/client.h"

#include <spdlog/spdlog.h>

#include <boost/crc.hpp>
#include <ranges>

#include "etcd/checksum.h"
#include "etcd/ranges.h"
#include "etcd/room_limit.h"

namespace gangway::etcd {
namespace {

// A transaction takes 5 to 10 ms. One that was forwarded to a dead leader is never answered.
constexpr Duration kSlow = 250ms;
constexpr Duration kMinSearchInterval = 1s;  // for the leader
constexpr Duration kProofTimeout = 2s;
constexpr Duration kLeaderChange = 1s;  // a planned one takes some tens of milliseconds

constexpr int kEntriesInPage = 4000;
// A load whose page does not come in time asks for an eighth when it is tried again, down to this.
constexpr int kFewestEntriesInPage = 60;
constexpr int kLargeEntriesInPage = 200;
constexpr const char* kTransactionPath = "/v3/kv/txn";
constexpr Duration kPageTimeout = 20s;

// Removing a key that never exists sends a transaction through the log without making a revision.
constexpr std::string_view kNoKey = "/gangway/nothing";

Revision revision_of(const Json& reply) { return number_in(part_of(reply, "header"), "revision"); }

Json removal(std::string_view key) { return {{"request_delete_range", {{"key", encode(key)}}}}; }

std::string request_for(const Transaction& transaction) {
  Json request = Json::object();
  const auto compare = [&](const std::string& key, Revision revision) -> Json& {
    request["failure"].push_back({{"request_range", {{"key", encode(key)}}}});
    request["compare"].push_back(
        {{"key", encode(key)}, {"target", "MOD"}, {"mod_revision", std::to_string(revision)}});
    return request["compare"].back();
  };
  for (const auto& [key, revision] : transaction.expect) compare(key, revision);
  for (const auto& [key, revision] : transaction.expect_at_least)
    compare(key, revision - 1)["result"] = "GREATER";
  for (const auto& [key, value] : transaction.writes) {
    request["success"].push_back(
        value ? Json{{"request_put",
                      {{"key", encode(key)}, {"value", encode(with_checksum(key, *value))}}}}
              : removal(key));
  }
  if (transaction.writes.empty()) request["success"].push_back(removal(kNoKey));
  return request.dump();
}

Task<Outcome> outcome_of(const Transaction& transaction, const Json& reply,
                         std::function<Task<Json>(std::string request)> read) {
  Outcome outcome{.succeeded = reply.value("succeeded", false), .revision = revision_of(reply)};
  if (outcome.succeeded) co_return outcome;
  for (const auto& [key, revision] : transaction.expect) outcome.found[key].key = key;
  for (const auto& [key, revision] : transaction.expect_at_least) outcome.found[key].key = key;
  for (const Json& response : part_of(reply, "responses")) {
    for (const Json& pair : part_of(part_of(response, "response_range"), "kvs")) {
      Entry entry = entry_from(pair);
      if (entry.checksum == Entry::kMissing)
        co_await check_old_records(std::span(&entry, 1), outcome.revision, read);
      outcome.found[entry.key] = entry;
    }
  }
  co_return outcome;
}

size_t damage_in(const Outcome& outcome) {
  return std::ranges::count_if(outcome.found, [](auto& found) { return found.second.damaged; });
}

// Asks each member in turn, after one has given a damaged record. The whole answer is replaced,
// since a member with a damaged key serves an older version under the right one. A record counts as
// damaged only if a majority has answered, and none of them with a better answer.
Task<Outcome> least_damaged(const std::vector<std::unique_ptr<Gateway>>& members,
                            std::function<Task<Outcome>(Gateway&)> ask) {
  std::optional<Outcome> best;
  size_t answers = 0;
  for (const auto& member : members) {
    Outcome answer;
    if (co_await try_await(ask(*member), answer)) continue;
    if (damage_in(answer) == 0) co_return answer;
    spdlog::error("the store's member {} has a record that fails its checksum", member->name());
    ++answers;
    if (!best || damage_in(answer) < damage_in(*best)) best = std::move(answer);
  }
  if (best && answers > members.size() / 2) co_return std::move(*best);
  throw Error(Error::kUnknown, "a record of the store is damaged, and no other member answers");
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
    health.index = number_in(status, "raftIndex");
    health.database_bytes = number_in(status, "dbSize");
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
    health.must_be_removed = member.is_revoked();
  }
}

using Voters = std::map<uint64_t, std::string>;  // names, by id

// Adds to `voters` each that this member knows of.
Task<> try_to_prove_vote(Gateway& member, Client::MemberHealth& health, Voters& voters) {
  co_await ask_health(member, health);
  if (!health.voting) co_return;
  const Time deadline = now() + kProofTimeout;
  try {
    co_await member.call(kRangePath, Json{{"key", encode(kNoKey)}}.dump(), deadline);
    const Json list = co_await member.call("/v3/cluster/member/list", "{}", deadline);
    for (const Json& each : part_of(list, "members")) {
      if (!each.value("isLearner", false)) voters[number_in(each, "ID")] = each.value("name", "");
    }
  } catch (const std::exception& failure) {
    health.voting = health.healthy = health.leader = false;
    health.last_error = fmt::format("it answers, but does not keep up: {}", failure.what());
  }
}

// While the lead passes to another member, a sound one knows of no leader, or fails its reads.
Task<> prove_vote(Gateway& member, Client::MemberHealth& health, Voters& voters) {
  for (const Time deadline = now() + kLeaderChange;; co_await sleep(50ms)) {
    co_await try_to_prove_vote(member, health, voters);
    if (health.voting || health.learner || health.id == 0 || now() >= deadline) co_return;
  }
}

// Two voters of which neither knows the other are of separate stores. Their clusters' ids may be
// the same, as after --force-new-cluster. No member is sound then, since a client may write to
// either.
void mark_separate_stores(std::vector<Client::MemberHealth>& health,
                          const std::vector<Voters>& known) {
  for (size_t i = 0; i < health.size(); ++i) {
    for (size_t other = 0; other < health.size(); ++other) {
      if (other == i || known[i].empty() || known[other].empty() ||
          known[i].contains(health[other].id) || known[other].contains(health[i].id)) {
        continue;
      }
      health[i].voting = health[i].healthy = health[i].leader = false;
      health[i].last_error =
          fmt::format("it and {} are two separate stores; see docs/store.md", health[other].name);
    }
  }
}

}  // namespace

Client::Client(net::Credentials& credentials, const Members& members)
    : own_(position_of(credentials.identity().name, members)),
      watched_(own_),
      hedge_(members.size(), own_),
      entries_in_page_(kEntriesInPage) {
  for (const auto& [name, address] : members) {
    members_.push_back(std::make_unique<Gateway>(credentials, name, address));
  }
}

Client::~Client() = default;

Task<Json> Client::call(std::string path, std::string request, Duration timeout) {
  for (const auto& member : members_) member->close_idle();
  return hedge_.ask<Json>(kSlow, timeout, [this, path, request](size_t member, Time deadline) {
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
  const std::string request = request_for(transaction);
  const Json reply = co_await call(kTransactionPath, request, timeout);
  note_answer(part_of(reply, "header"));
  Outcome outcome = co_await outcome_of(transaction, reply, [&](std::string range) {
    return call(kRangePath, std::move(range), timeout);
  });
  if (damage_in(outcome) == 0) co_return outcome;
  co_return co_await least_damaged(members_, [&](Gateway& member) -> Task<Outcome> {
    const Time deadline = now() + timeout / static_cast<int>(members_.size());
    const Json answer = co_await member.call(kTransactionPath, request, deadline);
    co_return co_await outcome_of(transaction, answer, [&](std::string range) {
      return member.call(kRangePath, std::move(range), deadline);
    });
  });
}

Task<Revision> Client::read_all(std::function<void(std::vector<Entry>)> page) {
  const Revision revision = (co_await transact({})).revision;
  const Json list = co_await call("/v3/cluster/member/list", "{}");
  database_bytes_ = number_in(co_await call("/v3/maintenance/status", "{}"), "dbSize");
  const uint64_t room = room_of_reader(co_await size_for_room(*this));
  const auto votes = [](const Json& member) { return !member.value("isLearner", false); };
  // This host's own member is one of the two, so that only one copy crosses an uplink.
  std::vector<size_t> order{own_};
  for (size_t i = 0; i < members_.size(); ++i) {
    if (const size_t next = (hedge_.preferred() + i) % members_.size(); next != own_)
      order.push_back(next);
  }
  Witnesses witnesses(std::move(order), std::ranges::count_if(part_of(list, "members"), votes));
  const auto ask = [&](std::string request) -> Task<Page> {
    const Witnesses::Ask ask_member = [this, request, revision, room](size_t member,
                                                                      Time deadline) {
      return read_page_and_strays(*members_[member], request, revision, deadline,
                                  [this, member, room](size_t bytes) -> Task<> {
                                    if (member != own_) co_await catching_up_.take(bytes, room);
                                  });
    };
    const Time began = now();
    try {
      co_return co_await witnesses.read(ask_member);
    } catch (const Error&) {
      if (now() - began >= Witnesses::kTimeout)
        entries_in_page_ = std::max(entries_in_page_ / 8, kFewestEntriesInPage);
      throw;
    }
  };
  std::vector<Entry> entries;
  const auto keep = [&](Entry entry) { entries.push_back(std::move(entry)); };
  co_await read_range(ask, range_of(kFirstKey, kTilde, entries_in_page_, revision), keep);
  entries_in_page_ = kEntriesInPage;
  page(std::move(entries));
  co_return revision;
}

Task<Client::Summary> Client::summarise(std::string name, Revision revision) {
  const auto found = std::ranges::find(members_, name, &Gateway::name);
  GANGWAY_CHECK(found != members_.end());
  Summary summary;
  boost::crc_32_type crc;
  const auto add = [&](const Entry& entry) {
    const std::string all = fmt::format("{} {} {}", entry.key, entry.revision, entry.value);
    crc.process_bytes(all.data(), all.size());
    summary.damaged += entry.damaged;
  };
  const auto ask = [&](std::string request) {
    return read_page(**found, std::move(request), revision, now() + kPageTimeout);
  };
  co_await read_range(ask, range_of(kFirstKey, kTilde, kEntriesInPage, revision), add);
  co_await read_range(ask, range_of(kTilde, kFirstKey, kLargeEntriesInPage, revision), add);
  summary.checksum = crc.checksum();
  co_return summary;
}

Task<> Client::watch(Revision after, Duration silence,
                     std::function<void(std::vector<Change>)> changes) {
  const Json request = {
      {"create_request",
       {{"key", kFirstKey}, {"range_end", kTilde}, {"start_revision", std::to_string(after + 1)}}}};
  Gateway& member = *members_[watched_];
  Revision present = std::numeric_limits<Revision>::max();  // the store's, when the watch began
  // A watch must not wait for the limit, since it mostly has little to replay.
  const auto size = std::make_shared<uint64_t>(0);
  spawn("reading the room's limit",
        [this, size]() -> Task<> { *size = co_await size_for_room(*this); });
  const auto pace = [&, position = watched_](size_t bytes) -> Task<> {
    if (after < present && position != own_)
      co_await catching_up_.take(bytes, room_of_reader(*size));
  };
  watched_ = (watched_ + 1) % members_.size();  // for the next watch, since this one can only fail
  const auto take_line = [&](const Json& line) {
    const Json& result = part_of(line, "result");
    if (number_in(result, "compact_revision") != 0) {
      throw Error(Error::kNotFound, "the store no longer has the changes after {}", after);
    }
    if (!result.is_object() || result.value("canceled", false)) {
      throw Error(Error::kUnknown, "{:.300}", line.dump());
    }
    present = std::min(present, revision_of(result));
    std::vector<Change> batch;
    for (const Json& event : part_of(result, "events")) {
      batch.push_back({entry_from(part_of(event, "kv")), event.value("type", "") == "DELETE"});
      if (batch.back().entry.damaged) {
        throw Error(Error::kNotFound, "{} has a damaged change after {}", member.name(), after);
      }
    }
    if (batch.empty()) return;
    after = batch.back().entry.revision;
    changes(std::move(batch));
  };
  co_await member.stream("/v3/watch", request.dump(), silence, take_line, pace);
}

bool Client::is_revoked(const std::string& member) const {
  const auto found = std::ranges::find(members_, member, &Gateway::name);
  return found != members_.end() && (*found)->is_revoked();
}

Task<std::vector<Client::MemberHealth>> Client::health() {
  std::vector<MemberHealth> health(members_.size());
  TaskGroup asking;
  for (size_t i = 0; i < members_.size(); ++i) asking.start(ask_health(*members_[i], health[i]));
  co_await asking.join();
  if (const uint64_t bytes =
          std::ranges::max(health, {}, &MemberHealth::database_bytes).database_bytes)
    database_bytes_ = bytes;
  co_return health;
}

Task<std::vector<Client::MemberHealth>> Client::roll_call() {
  std::vector<MemberHealth> health(members_.size());
  std::vector<Voters> known(members_.size());
  TaskGroup asking;
  for (size_t i = 0; i < members_.size(); ++i) {
    asking.start(prove_vote(*members_[i], health[i], known[i]));
  }
  co_await asking.join();
  mark_separate_stores(health, known);
  Voters voters;
  for (const Voters& each : known) {
    for (const auto& [id, name] : each) voters[id] = std::max(voters[id], name);  // it may be empty
  }

  const auto is_configured = [&](const std::string& name) {
    return std::ranges::count(members_, name, &Gateway::name) > 0;
  };
  const bool has_our_names = std::ranges::any_of(voters | std::views::values, is_configured);

  // A member that is down has told no id. It may have another name in an etcd of the user's own.
  size_t nameless = 0;
  for (MemberHealth& member : health) {
    const auto has_its_name = [&](const auto& voter) { return voter.second == member.name; };
    if (member.id == 0) {
      nameless += std::erase_if(voters, has_its_name) == 0;
    } else if (voters.erase(member.id) == 0 && member.voting) {
      member.voting = member.healthy = false;
      member.last_error = "another entry of store.members leads to the same member";
    }
  }
  for (const auto& [id, name] : voters | std::views::drop(nameless)) {
    health.push_back({.name = name.empty() ? fmt::format("{:x}", id) : name,
                      .last_error = "etcd counts it as a voter, but store.members lacks it",
                      .must_be_removed = has_our_names && !name.empty() && !is_configured(name),
                      .id = id});
  }
  co_return health;
}

}  // namespace gangway::etcd
