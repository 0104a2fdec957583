#include "control/fleet/inventory.h"

#include "control/state/settings.h"
#include "ledger/rules/answers.h"
#include "ledger/rules/questions.h"

namespace gangway::control {
namespace {

constexpr Duration kLookTimeout = 2s;    // an administrator is waiting
constexpr Duration kFetchTimeout = 10s;  // a daemon that has just started describes every domain
constexpr Duration kLeaderDelay = 8s;    // a leader holds an answer until its uplink has room
constexpr Duration kLongestLoad = 30s;
constexpr Duration kRecheckInterval = 2s;  // by then the leader has reported a list's digest

// A host may change its digest as often as it likes. So its fetches are at least this far apart,
// and its lists take no more than this share of the cap, or this much of the coordinator's time.
constexpr Duration kMinGap = 250ms;
constexpr double kShareOfCap = 0.01;
constexpr double kMaxBytesPerSecond = 1e6;
constexpr int kFetchesInRack = 4;
// Their answers arrive together, and the election's heartbeat waits behind them.
constexpr int kFetchesInStep = 64;

bool is_stopped(const proto::Verdict& verdict) {
  return verdict.is_shut_off() && !verdict.award().as_it_is();
}

}  // namespace

bool Inventory::knows(const std::string& host) const {
  return listing(host).digest != 0 || !records_.has_libvirt(host);
}

bool Inventory::is_current(const std::string& host) const {
  return racks_.live(host) && knows(host) && error(host).empty();
}

// For a domain that the host lists. A paused one that has a move file may be a spare copy.
bool Inventory::may_run(const std::string& host, const std::string& uuid) const {
  const auto is_held = [&](const auto& fence) { return fence.uuid() == uuid && !fence.runs(); };
  return is_current(host) && std::ranges::none_of(listing(host).fences, is_held);
}

bool Inventory::is_outdated(const std::string& host) const {
  return !is_current(host) || listing(host).digest != racks_.health(host).inventory ||
         !value_at(hosts_, host).judged_at.empty();
}

Names Inventory::silent_hosts() const {
  Names silent;
  for (const auto& [host, entry] : records_.ledger.hosts.unreadable()) silent.insert(host);
  for (const auto& [host, stored] : records_.ledger.hosts.readable()) {
    // The loser of a move keeps its copy until it has settled, and its list shows that a while
    // longer. Such a copy never runs.
    const auto is_unlisted = [&](const std::string& uuid) {
      const auto has_lost_it = [&](const proto::MoveRecord* move) {
        return move->domain().keeper() != host &&
               move->domain().definition().libvirt().uuid() == uuid;
      };
      return !index_.has(uuid) && records_.moving_as(uuid).empty() &&
             !value_at(hosts_, host).judged_at.contains(uuid) &&
             std::ranges::none_of(records_.unsettled_on(host), has_lost_it);
    };
    // libvirt starts domains as its host boots, whether or not anybody hears of that boot.
    const bool is_silent =
        stored.record.has_libvirt()
            ? !is_current(host) || std::ranges::any_of(listing(host).undescribed, is_unlisted)
            : racks_.unreachable(host) && !fencing_.is_known_off(host);
    if (is_silent) silent.insert(host);
  }
  return silent;
}

Names Inventory::hosts_with(const std::string& uuid) const {
  Names hosts = value_at(listed_by_, uuid);
  std::erase_if(hosts,
                [&](auto& host) { return !is_current(host) && is_outdated_about(host, uuid); });
  return hosts;
}

Names Inventory::owners_of(const std::string& uuid) const {
  const auto is_about_it = [&](const proto::MoveRecord* move) {
    return move->domain().definition().libvirt().uuid() == uuid;
  };
  Names hosts = hosts_with(uuid);
  std::erase_if(hosts, [&](const std::string& host) {
    return listing(host).domains.at(uuid).state == proto::Inventory::Domain::ARRIVING ||
           std::ranges::count(listing(host).fences, uuid, &proto::Inventory::Fence::uuid) > 0 ||
           std::ranges::any_of(records_.unsettled_on(host), is_about_it);
  });
  return hosts;
}

void Inventory::set_listing(const std::string& name, Listing listing) {
  for (const auto& [uuid, domain] : hosts_[name].listing.domains) {
    listed_by_[uuid].erase(name);
    if (listed_by_[uuid].empty()) listed_by_.erase(uuid);
  }
  for (const auto& [uuid, domain] : listing.domains) {
    for (const std::string& other : listed_by_[uuid]) {
      if (listing.has_process_of(uuid)) hosts_[other].listing.domains.at(uuid).later_on = name;
    }
    listed_by_[uuid].insert(name);
  }
  with_fences_.erase(name);
  if (!listing.fences.empty()) with_fences_.insert(name);
  hosts_[name].listing = std::move(listing);
}

Task<> Inventory::await_loaded() {
  co_await term_.until([this] { return is_loaded_; }, kLoadTimeout);
}

void Inventory::step(const Changes& changes) {
  for (const std::string& host : changes.hosts) follow_host(host);
  for (const std::string& host : racks_.take_new_inventories()) due_[host] = now();
  index_.step(changes.guests);
  int fetches = 0;
  for (const std::string& name : std::exchange(wanted_first_, {})) {
    if (fetches < kFetchesInStep && racks_.live(name) && !knows(name) &&
        now() >= hosts_[name].not_before) {
      fetches += start_fetch(name);
    }
  }
  std::erase_if(due_, [&](const auto& entry) {
    const std::string& name = entry.first;
    if (fetches == kFetchesInStep) return false;
    if (!racks_.live(name) || !records_.has_libvirt(name)) return true;
    if (now() < std::max(entry.second, hosts_[name].not_before)) return false;
    if (!is_outdated(name)) return true;
    fetches += start_fetch(name);
    return false;
  });
  if (fetches == kFetchesInStep) load_deadline_ = std::max(load_deadline_, now() + kLookTimeout);
  const auto is_unasked = [&](auto& entry) { return hosts_[entry.first].asked == Time::min(); };
  const auto is_unheard = [&](auto& entry) {
    return entry.second.record.has_libvirt() && !racks_.live(entry.first);
  };
  is_loaded_ =
      is_loaded_ || now() >= std::min(load_deadline_, began_ + kLongestLoad) ||
      (std::ranges::none_of(due_, is_unasked) &&
       (racks_.all_polled() || std::ranges::none_of(records_.ledger.hosts.readable(), is_unheard)));
}

bool Inventory::start_fetch(const std::string& name) {
  const std::string& rack = records_.rack_of(name);
  if (fetching_[rack] == kFetchesInRack) return false;
  ++fetching_[rack];
  hosts_[name].not_before = Time::max();
  term_.start("fetching the inventory of " + name,
              [this, name, rack] { return fetch_in_turn(name, rack); });
  return true;
}

bool Inventory::load_first(const Names& racks) {
  bool is_done = true;
  for (const std::string& rack : racks) {
    for (const std::string& host : records_.hosts_in(rack)) {
      if (racks_.unreachable(host) || (racks_.live(host) && (knows(host) || !error(host).empty())))
        continue;
      wanted_first_.insert(host);
      is_done = false;
    }
  }
  return is_done;
}

void Inventory::follow_host(const std::string& name) {
  due_[name] = now();
  Host& host = hosts_[name];
  const proto::HostRecord& record = value_at(records_.ledger.hosts.readable(), name).record;
  const bool is_same_boot = record.boot_id() == host.boot_id && !fencing_.is_known_off(name);
  if (!is_same_boot || !record.has_libvirt()) index_.replace(name, {});
  if (is_same_boot && records_.may_run_domains(name)) return;
  set_listing(name, {});
  host = {.judged_at = std::move(host.judged_at), .not_before = host.not_before};
}

// The lists of both ends are wrong from the moment of a verdict until they are fetched again. The
// domain would be ordered away a second time meanwhile, and its room given to another.
void Inventory::note_verdict(const proto::MoveRecord* before, const proto::MoveRecord& move) {
  const proto::Verdict& verdict = move.domain();
  const std::string& uuid = verdict.definition().libvirt().uuid();
  const bool is_new = before == nullptr || before->domain().keeper() != verdict.keeper();
  for (const std::string& end : {move.destination(), move.source()}) {
    const bool has_settled =
        !is_new && has(before->domain().unsettled(), end) && !has(verdict.unsettled(), end);
    if (!is_new && !has_settled) continue;
    hosts_[end].judged_at[uuid] = due_[end] = now();
    const bool runs_it = end == verdict.keeper() && !verdict.is_shut_off() &&
                         !verdict.definition().libvirt().is_shut_off();
    // A source that keeps its domain has listed it all along, unless it has stopped.
    const bool has_arrived =
        end == move.destination() && !index_.of(end).contains(uuid) && !fencing_.is_known_off(end);
    const bool is_untouched = end == verdict.keeper() && verdict.award().as_it_is();
    if (!is_new || is_untouched || (runs_it && !has_arrived)) continue;
    index_.set(end, uuid, runs_it ? running_on(end, verdict.definition()) : nullptr);
  }
}

Task<> Inventory::clear() {
  std::vector<std::string> names;
  names.reserve(hosts_.size());
  for (auto& [name, host] : hosts_) {
    names.push_back(name);
    host.asked = Time::min();  // so that no request that is still open takes it for empty
  }
  std::ranges::sort(names);
  for (size_t i = 0; i < names.size(); ++i) {
    if (i % kFetchesInStep == kFetchesInStep - 1) co_await sleep(1ms);
    index_.replace(names[i], {});
    set_listing(names[i], {});
  }
}

Task<> Inventory::look_at(std::string host) { co_await ask(std::move(host)); }

Task<HostAnswer> Inventory::ask(std::string host) {
  if (!records_.may_run_domains(host) || !racks_.live(host)) co_return HostAnswer();
  proto::LibvirtAnswer reply;
  if (co_await try_await(fetch(host, kLookTimeout), reply)) co_return HostAnswer();
  HostAnswer answer{.kind = HostAnswer::kListed};
  try {
    answer.listing = read_listing(reply).first;
  } catch (const Error& error) {
    answer = {.kind = HostAnswer::kFailed, .error = error.what()};
  }
  co_return answer;
}

Task<> Inventory::fetch_in_turn(std::string name, std::string rack) {
  const Time began = now();
  proto::LibvirtAnswer reply;
  const auto failure = co_await try_await(fetch(name, kFetchTimeout), reply);
  Host& host = hosts_[name];
  if (failure && host.asked < began) host.error = excerpt(failure->what());
  const double cap = std::max(racks_.uplink(rack).cap_bits_per_second(), kMinCap) / 8.0;
  const double seconds = reply.ByteSizeLong() / std::min(kShareOfCap * cap, kMaxBytesPerSecond);
  host.not_before = now() + std::max(kMinGap, from_seconds(seconds));
  const bool is_wanted = !failure && (!host.judged_at.empty() || due_[name] > began);
  if (!is_wanted) due_[name] = now() + kRecheckInterval;
  --fetching_[rack];
  term_.wake();
}

Task<proto::LibvirtAnswer> Inventory::fetch(std::string name, Duration timeout) {
  const auto boot_id = [&] {
    return value_at(records_.ledger.hosts.readable(), name).record.boot_id();
  };
  const std::string boot = boot_id();
  const Time asked = now();
  proto::AskLibvirt question;
  question.add_hosts(name);
  question.set_list_domains(true);
  question.set_timeout_ms(timeout / 1ms);
  ledger::sign_question(question, records_.answer_keys({name}));
  const std::string rack = records_.rack_of(name);
  auto reply = co_await racks_.ask<proto::LibvirtAnswers>(rack, question, timeout + kLeaderDelay);
  if (reply.answers_size() != 1)
    throw Error(Error::kUnknown, "{} has not listed its domains in time", name);
  if (!ledger::is_answer_of(records_.ledger.hosts.find(name), question, reply.answers(0)))
    throw Error(Error::kUnknown, "{} has not signed the list that its rack's leader gave", name);
  if (boot != boot_id() || term_.over())
    throw Error(Error::kUnknown, "the list of {} is out of date already", name);
  if (asked >= hosts_[name].asked && !fencing_.is_known_off(name)) {
    hosts_[name].boot_id = boot;
    absorb(reply.answers(0), asked);
    due_.try_emplace(name, now() + kRecheckInterval);
  }
  co_return std::move(*reply.mutable_answers(0));
}

void Inventory::absorb(const proto::LibvirtAnswer& answer, Time asked) {
  const std::string& name = answer.host();
  Host& host = hosts_[name];
  host.asked = asked;
  host.error.clear();
  ListedGuests guests;
  try {
    auto read = read_listing(answer);
    set_listing(name, std::move(read.first));
    guests = std::move(read.second);
  } catch (const Error& error) {
    host.error = error.what();
    return;
  }
  if (!records_.has_libvirt(name)) return;  // Gangway cannot move its domains

  std::erase_if(host.judged_at, [&](const auto& entry) { return entry.second < asked; });
  for (const auto& [uuid, at] : host.judged_at) guests.erase(uuid);
  for (const auto& [uuid, known] : index_.of(name)) {
    const auto state = value_at(host.listing.domains, uuid).state;
    if (host.judged_at.contains(uuid) || state == proto::Inventory::Domain::ARRIVING)
      guests[uuid] = known;
  }
  // An end that has yet to settle may still have a paused copy, which will never run.
  for (const proto::MoveRecord* move : records_.unsettled_on(name)) {
    const proto::Verdict& verdict = move->domain();
    if (verdict.keeper() != name || is_stopped(verdict))
      guests.erase(verdict.definition().libvirt().uuid());
  }
  index_.replace(name, guests);
}

}  // namespace gangway::control
