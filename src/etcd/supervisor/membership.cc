#include "etcd/supervisor/membership.h"
#include "base/bytes.h"
#include "etcd/eras.h"

#include <spdlog/spdlog.h>

#include "etcd/gateway.h"
#include "etcd/supervisor/history.h"
#include "etcd/supervisor/member.h"
#include "etcd/supervisor/recovery_plan.h"

namespace gangway::etcd {
namespace {

constexpr Duration kSummaryTimeout = 5min;  // for reading a whole database

const char* const kTurnKey = "/gangway/store/rejoining";  // its value is a member's name
// A supervisor removes its member only this soon after it has renewed its turn. Another takes that
// turn much later. For a request that is late all the same, see remove_silent_voter().
constexpr Duration kTurnLasts = 7s;
constexpr Duration kTurnLapses = 20s;

bool is_at(const Json& entry, const std::string& client_address) {
  return entry.value("peerURLs", Json()) == Json::array({peer_url(client_address)});
}

// A member of that name at another address is a machine that is to be replaced.
bool is_seat_of(const Json& entry, const std::string& name, const Members& members) {
  return is_at(entry, members.at(name)) || entry.value("name", "") == name;
}

// A seat whose etcd has never started has no name. Returns its id if it can only be that of `name`,
// since each other member has one of the rest.
Json unnamed_seat_of(const std::string& name, const Json& entries, const Members& members) {
  Members unseated = members;
  Json id;
  for (const Json& entry : entries) {
    const size_t seated = std::erase_if(
        unseated, [&](const auto& member) { return is_seat_of(entry, member.first, members); });
    if (seated == 0 && entry.value("name", "").empty()) id = entry.at("ID");
  }
  const bool is_last = unseated.size() == 1 && unseated.contains(name);
  return is_last && entries.size() == members.size() ? id : Json();
}

// Fails if the turn is taken, and then says by whom.
Transaction look_at_turn() { return {.expect = {{kTurnKey, 0}}}; }

Task<proto::SeenHistory> read_history(Client& etcd) {
  const std::string key(kHistoryKey);
  Outcome outcome = co_await etcd.transact({.expect = {{key, 0}}});
  proto::SeenHistory seen;
  if (outcome.succeeded) co_return seen;
  if (!seen.mutable_history()->ParseFromString(outcome.found[key].value)) {
    throw Error(Error::kCorrupt, "the store's record {} is unreadable", key);
  }
  seen.set_era_began(outcome.found[key].revision);
  seen.set_revision(outcome.revision);
  co_return seen;
}

}  // namespace

Membership::Membership(const SupervisorSettings& settings, net::Credentials& credentials)
    : settings_(settings),
      credentials_(credentials),
      all_(credentials, settings.members),
      own_(credentials, {{settings.name, settings.members.at(settings.name)}}) {}

Members Membership::configured(const Json& entries) const {
  Members members;
  for (const Json& entry : entries) {
    const auto found = std::ranges::find_if(
        settings_.members, [&](const auto& member) { return is_at(entry, member.second); });
    const std::string name = entry.value("name", "");
    const bool is_known =
        found != settings_.members.end()
            ? members.insert(*found).second
            : settings_.members.contains(name) &&
                  members.emplace(name, client_address_in(entry.at("peerURLs").at(0))).second;
    if (!is_known) {
      throw Error(Error::kConflict,
                  "the store has a member that store.members does not name: {}; see `gangwayd "
                  "store remove`",
                  entry.dump());
    }
  }
  return members;
}

Task<Json> Membership::entries() {
  const Json list = co_await all_.call("/v3/cluster/member/list", "{}");
  co_return list.value("members", Json::array());
}

Task<Json> Membership::entry_of(std::string name) {
  for (const Json& entry : co_await entries()) {
    if (is_at(entry, settings_.members.at(name))) co_return entry;
  }
  co_return Json();
}

// This write also puts all that the old member ever acknowledged on a majority without it.
Task<> Membership::take_turn(const PeerStates& answering) {
  Transaction take = look_at_turn();
  take.writes[kTurnKey] = settings_.name;
  Outcome outcome = co_await all_.transact(take);
  if (outcome.succeeded) co_return;
  const Entry turn = outcome.found[kTurnKey];
  if (turn.value != settings_.name) {
    const bool is_in_use = answering.contains(turn.value) && answering.at(turn.value).running();
    if (std::exchange(idle_turn_, turn.revision) != turn.revision || is_in_use) idle_since_ = now();
    if (now() < idle_since_ + kTurnLapses)
      throw Error(Error::kConflict, "waiting for {} to rejoin first", turn.value);
    spdlog::warn("{} has stopped rejoining, and loses its turn", turn.value);
    co_await remove_silent_voter(turn.value);
  }
  take.expect[kTurnKey] = turn.revision;
  outcome = co_await all_.transact(take);
  // A second copy of the request finds what the first has written.
  if (!outcome.succeeded && outcome.found[kTurnKey].value != settings_.name)
    throw Error(Error::kConflict, "another member has taken the turn to rejoin");
}

// Its supervisor may have been paused or cut off just as it asked for this. That request must find
// nothing to remove if it arrives while another member is out.
Task<> Membership::remove_silent_voter(std::string name) {
  const Json listed = co_await entries();
  const auto votes = [](const Json& entry) { return !entry.value("isLearner", false); };
  const size_t voters = std::ranges::count_if(listed, votes);
  if (voters <= 3 || voters != settings_.members.size()) co_return;  // none can be spared
  for (const Client::MemberHealth& member : co_await all_.health()) {
    if (member.name != name || member.voting) continue;
    for (const Json& entry : listed) {
      if (is_seat_of(entry, name, settings_.members))
        co_await all_.call("/v3/cluster/member/remove", Json{{"ID", entry.at("ID")}}.dump());
    }
  }
}

// A member that has lost its turn gets its seat back, under an id that no disk has. It is then like
// any member that is down, and a write still needs a majority of them all.
Task<> Membership::undo_others_rejoin() {
  const Json listed = co_await entries();
  Members unseated = settings_.members;
  unseated.erase(settings_.name);
  size_t voters = 0;
  for (const Json& entry : listed) {
    if (!entry.value("isLearner", false)) {
      ++voters;
      std::erase_if(unseated, [&](const auto& member) {
        return is_seat_of(entry, member.first, settings_.members);
      });
    } else if (!is_at(entry, settings_.members.at(settings_.name))) {
      co_await all_.call("/v3/cluster/member/remove", Json{{"ID", entry.at("ID")}}.dump());
    }
  }
  // A store that one member has started alone is short of more, and could not spare the vote.
  if (unseated.empty() || majority_of(voters + 1) != majority_of(voters) ||
      voters + 1 != settings_.members.size()) {
    co_return;
  }
  const Json seat = {{"peerURLs", {peer_url(unseated.begin()->second)}}};
  co_await all_.call("/v3/cluster/member/add", seat.dump());
}

void Membership::check_has_moved(const std::string& member, const PeerStates& answering) const {
  for (const auto& [name, peer] : answering) {
    const auto listed = peer.members().find(member);
    if (!peer.serving() || listed == peer.members().end() ||
        listed->second == settings_.members.at(member)) {
      continue;
    }
    if (member != settings_.name) {
      throw Error(Error::kConflict,
                  "{} has {} at {}; give every control host the same store.members", name, member,
                  listed->second);
    }
    throw Error(Error::kConflict,
                "{0} has {1} at {2}, so this machine does not take that member's place. If this "
                "one was replaced, stop its daemons; otherwise correct store.members on {0}",
                name, settings_.name, listed->second);
  }
}

// A machine that is to be replaced may still vote. The store must not need it, nor this member.
void Membership::check_others(const Members& others, const PeerStates& answering) const {
  const size_t serving =
      std::ranges::count_if(answering, [](const auto& peer) { return peer.second.serving(); });
  for (const auto& [name, address] : others) {
    if (address == settings_.members.at(name)) continue;
    check_has_moved(name, answering);
    if (serving >= majority_of(settings_.members.size())) continue;
    throw Error(Error::kConflict,
                "the store still has {} at {}, and only {} of the members in store.members serve; "
                "see docs/store.md",
                name, address, serving);
  }
}

Task<Membership::Seat> Membership::replace(PeerStates answering) {
  const Json listed = co_await entries();
  const bool is_expected = std::ranges::any_of(answering, [&](const auto& peer) {
    return peer.second.serving() && peer.second.members().contains(settings_.name);
  });
  const Json unnamed =
      is_expected ? unnamed_seat_of(settings_.name, listed, settings_.members) : Json();
  const auto is_own = [&](const Json& entry) {
    return is_seat_of(entry, settings_.name, settings_.members) || entry.at("ID") == unnamed;
  };
  // Checked before the turn is taken, since a member that cannot join would keep it.
  Json others = Json::array();
  for (const Json& entry : listed) {
    if (!is_own(entry)) {
      others.push_back(entry);
    } else if (!is_at(entry, settings_.members.at(settings_.name))) {
      check_has_moved(settings_.name, answering);
    }
  }
  if (!is_expected && others.size() == listed.size()) {
    throw Error(Error::kConflict,
                "the other control hosts do not have {} in store.members. If it was removed, stop "
                "its daemons",
                settings_.name);
  }
  check_others(configured(others), answering);

  const Time renewed = now();
  co_await take_turn(answering);
  co_await undo_others_rejoin();
  for (const Json& old : co_await entries()) {
    if (!is_own(old)) continue;
    if (now() > renewed + kTurnLasts) throw Error(Error::kUnknown, "the store answers too slowly");
    co_await all_.call("/v3/cluster/member/remove", Json{{"ID", old.at("ID")}}.dump());
  }
  const Json learner = {{"peerURLs", {peer_url(settings_.members.at(settings_.name))}},
                        {"isLearner", true}};
  const Json added = co_await all_.call("/v3/cluster/member/add", learner.dump());
  co_return Seat{configured(added.at("members")), number_in(added.at("member"), "ID")};
}

Task<> Membership::promote() {
  const Json entry = co_await entry_of(settings_.name);
  if (entry.is_null() || !entry.value("isLearner", false)) co_return;
  co_await all_.call("/v3/cluster/member/promote", Json{{"ID", entry.at("ID")}}.dump());
}

Task<> Membership::finish_rejoin() {
  Outcome turn = co_await own_.transact(look_at_turn(), 1s);
  if (turn.succeeded || turn.found[kTurnKey].value != settings_.name) co_return;
  co_await own_.transact({.expect = {{kTurnKey, turn.found[kTurnKey].revision}},
                          .writes = {{kTurnKey, std::nullopt}}});
}

Task<> Membership::note_restore(uint32_t backup) {
  return note_in_new_era(std::string(kRestoredKey), backup);
}

Task<> Membership::note_restart() {
  const Transaction is_unused{.expect = {{std::string(kHistoryKey), 0}}};
  if (!(co_await own_.transact(is_unused)).succeeded)
    co_await note_in_new_era(std::string(kRestartedKey), random_id());
}

Task<> Membership::note_in_new_era(std::string key, uint64_t id) {
  const std::string history(kHistoryKey);
  proto::StoreMark note;
  note.set_store(id);
  const std::string value = note.SerializeAsString();
  std::map<std::string, Entry> found{{history, {history}}};
  while (found[key].revision == 0 || found[key].value != value) {
    // In the backup's era, this write could reach a host's mark.
    Transaction transaction = era_after(found[history], random_id());
    transaction.expect[key] = found[key].revision;
    transaction.writes[key] = value;
    Outcome outcome = co_await own_.transact(std::move(transaction));
    if (outcome.succeeded) co_return;
    found = std::move(outcome.found);
  }
}

Task<> Membership::hand_lead_to(std::string name) {
  const Json entry = co_await entry_of(std::move(name));
  if (entry.is_null()) co_return;
  co_await own_.call("/v3/maintenance/transfer-leadership",
                     Json{{"targetID", entry.at("ID")}}.dump());
}

Task<Client::MemberHealth> Membership::health() { co_return (co_await own_.health()).front(); }

Task<std::set<std::string>> Membership::voters_of_own_member() {
  const Json list = co_await own_.call("/v3/cluster/member/list", "{}", 1s);
  std::set<std::string> voters;
  for (const Json& entry : list.at("members")) {
    if (!entry.value("isLearner", false))
      voters.insert(entry.value("name", fmt::format("{:x}", number_in(entry, "ID"))));
  }
  co_return voters;
}

Task<bool> Membership::has_only_listed_seats() {
  const Json list = co_await own_.call("/v3/cluster/member/list", "{}", 1s);
  co_return std::ranges::all_of(list.at("members"), [&](const Json& entry) {
    return settings_.members.contains(entry.value("name", ""));
  });
}

Task<proto::SeenHistory> Membership::history_of_majority() { return read_history(all_); }

Task<proto::SeenHistory> Membership::history_of_own_member() { return read_history(own_); }

Task<proto::DatabaseSummary> Membership::summarise_own_member(Revision revision) {
  const Client::Summary own = co_await all_.summarise(settings_.name, revision);
  proto::DatabaseSummary summary;
  summary.set_checksum(own.checksum);
  summary.set_damaged(own.damaged);
  co_return summary;
}

Task<bool> Membership::has_wrong_database(net::Network& network) {
  const Revision revision = (co_await own_.transact({})).revision;
  const Client::Summary own = co_await all_.summarise(settings_.name, revision);
  proto::SummariseDatabase question;
  question.set_revision(revision);
  std::vector<Client::Summary> others;
  for (const auto& [name, address] : settings_.members) {
    if (name == settings_.name) continue;
    const net::ConnectionPtr supervisor =
        co_await network.shared(name, address_of(address, Port::kSupervisor));
    const auto other = co_await supervisor->call<proto::DatabaseSummary>(question, kSummaryTimeout);
    others.push_back({other.checksum(), other.damaged()});
  }
  const auto is_sound = [](const Client::Summary& other) { return other.damaged == 0; };
  if (others.size() < 2 || std::ranges::none_of(others, is_sound)) co_return false;
  const auto agrees = [&](const Client::Summary& other) { return other == others.front(); };
  co_return own.damaged > 0 || (std::ranges::all_of(others, agrees) && !agrees(own));
}

Task<Membership::Listing> Membership::as_seen_by(std::string name) {
  Gateway peer(credentials_, name, address_of(settings_.members.at(name), Port::kPeers));
  const Json entries = co_await peer.call("/members", "", now() + 1s);
  const Members members = configured(entries);
  const auto own = members.find(settings_.name);
  if (own != members.end() && own->second != settings_.members.at(settings_.name)) {
    throw Error(Error::kNotFound, "the store has {} at {}, so this machine has no seat in it",
                settings_.name, own->second);
  }
  co_return Listing{members, entries.dump()};
}

Task<Membership::Listing> Membership::as_seen_by_others() {
  for (const auto& [name, address] : settings_.members) {
    if (name == settings_.name) continue;
    try {
      co_return co_await as_seen_by(name);
    } catch (const Error& error) {
      if (error.kind() != Error::kUnknown) throw;
    }
  }
  throw Error(Error::kUnknown, "no other member of the store is running");
}

}  // namespace gangway::etcd
