#include "drain/office.h"

#include "drain/report.h"
#include "drain/upkeep/tidy.h"

namespace gangway::drain {
namespace {

constexpr Duration kTick = 50ms;
constexpr size_t kGuestsPerStep = 1000;
constexpr Duration kTidyEvery = 5s;

}  // namespace

Office::Office(const Settings& settings, Records& records, ledger::Election& election,
               ledger::Term term, net::Network& network)
    : cluster(settings, records, election, term, network),
      recovery(cluster, fencing, [this](const std::string& guest) { return drain_of(guest); }) {}

Task<> Office::serve() {
  Tenure& tenure = cluster.tenure;
  cluster.records.follow([&tenure] { tenure.wake(); });
  Changes changes{.places = true, .drains = true, .leads = true};
  for (const auto& [name, host] : cluster.ledger.hosts.all()) changes.hosts.insert(name);
  while (!tenure.over()) {
    const Time start = now();
    step(std::move(changes));
    tenure.stepped.notify();
    // Under load, changes are taken in batches, and half the time is left for hosts' calls.
    co_await sleep(std::min<Duration>(now() - start, kTick));
    co_await tenure.rest(kTick);
    changes = cluster.records.take_changes();
  }
  cluster.records.follow(nullptr);
  cluster.racks.close();
  tenure.stepped.notify();
}

void Office::step(Changes changes) {
  cluster.racks.step(changes);
  fencing.step(changes);
  step_drains(changes);
  direct_racks();
  tell_of_silence();

  const auto affected = affected_guests(changes);
  uncommitted_moves.step(changes);
  recovery.step(changes, affected);
  images.step(changes, affected);

  if (tidying_ || now() < next_tidying_) return;
  tidying_ = true;
  cluster.tenure.start("tidying the store", [this]() -> Task<> {
    co_await attempt(tidy(cluster));  // what fails is tried again next time
    tidying_ = false;
    next_tidying_ = now() + kTidyEvery;
  });
}

// When a term begins every host has changed. To look at all their guests in one step would stop
// the election's pulse for long enough to lose the office again.
std::vector<const std::string*> Office::affected_guests(const Changes& changes) {
  for (const auto& host : changes.hosts) {
    if (cluster.racks.away(host)) {
      unexamined_.push_front(host);
    } else if (cluster.racks.live(host)) {
      unexamined_.push_back(host);
    }
  }
  std::vector<const std::string*> guests;
  guests.reserve(changes.guests.size());
  for (const auto& guest : changes.guests) guests.push_back(&guest);
  for (; !unexamined_.empty() && guests.size() < kGuestsPerStep; unexamined_.pop_front()) {
    for (const auto& guest : cluster.ledger.guests_of(unexamined_.front()))
      guests.push_back(&guest);
  }
  if (!unexamined_.empty()) cluster.tenure.wake();
  return guests;
}

void Office::step_drains(const Changes& changes) {
  const Names& open = cluster.records.open_drains();
  std::erase_if(drains_, [&](const auto& entry) {
    if (open.contains(entry.first)) return false;
    entry.second->reclaim_space();
    return true;
  });
  for (const auto& id : open) {
    auto& drain = drains_[id];
    if (drain) {
      drain->step(changes);
      continue;
    }
    drain = std::make_shared<Drain>(cluster, *cluster.ledger.drains.find(id),
                                    [this, id] { return rivals_of(id); });
    drain->step({});
  }
}

void Office::direct_racks() {
  std::map<std::string, Wishes> wishes;
  for (const auto& [id, drain] : drains_) drain->add_wishes(wishes);
  for (const auto& [place, stored] : cluster.ledger.places.all()) {
    const std::string& rack = cluster.records.rack_of(place);
    if (stored.record.cordoned() && !rack.empty()) wishes[rack].cordoned.insert(place);
  }
  for (const auto& [rack, lead] : cluster.ledger.leads.all()) {
    auto asked = wishes.extract(rack);
    Wishes wish = asked ? std::move(asked.mapped()) : Wishes();
    wish.cap =
        cluster.records.cap_within(rack, wish.cap > 0 ? wish.cap : cluster.settings.default_cap);
    cluster.racks.wish(rack, std::move(wish));
  }
}

// For the other control hosts: see understudy.h.
void Office::tell_of_silence() {
  const Names racks = cluster.racks.silent();
  const auto& [told, revision] = value_at(cluster.records.silences.all(), kSilentRacks);
  const bool is_ours = told.term() == cluster.tenure.term();
  if (telling_ || (is_ours ? std::ranges::equal(racks, told.racks()) : racks.empty())) return;
  proto::SilenceRecord silence;
  silence.set_term(cluster.tenure.term());
  silence.mutable_racks()->Add(racks.begin(), racks.end());
  etcd::Transaction transaction;
  cluster.records.silences.put(transaction, kSilentRacks, revision, silence);
  telling_ = true;
  cluster.tenure.start("telling of silent racks", [this, transaction]() -> Task<> {
    const auto tell = [&]() -> Task<> { co_await cluster.tenure.write(transaction); };
    co_await attempt(tell());  // the next step sees whether it must be told again
    telling_ = false;
  });
}

Rivals Office::rivals_of(const std::string& drain) const {
  Rivals rivals;
  for (const auto& [id, other] : drains_) {
    if (id != drain) other->add_as_rival(rivals);
  }
  return rivals;
}

std::string Office::drain_of(const std::string& guest) const {
  for (const auto& [id, drain] : drains_) {
    if (drain->includes(guest)) return id;
  }
  return "";
}

bool Office::has_taken_up(const std::string& drain) const {
  return drains_.contains(drain) || !cluster.records.open_drains().contains(drain);
}

const proto::DrainRecord& Office::record_of(const std::string& drain) const {
  if (const auto* record = cluster.ledger.drains.find(drain)) return *record;
  throw Error(Error::kNotFound, "there is no drain {}; see `gangway drains list`", drain);
}

api::Drain Office::progress(const std::string& drain) const {
  const proto::DrainRecord& record = record_of(drain);
  if (record.state() == proto::DrainRecord::FINISHED)
    return final_progress(cluster.records, record);
  const auto& known = value_at(drains_, drain);
  return known ? known->progress(record) : summarise(cluster.records, record);
}

}  // namespace gangway::drain
