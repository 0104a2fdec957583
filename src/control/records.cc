#include "control/records.h"

#include "base/names.h"
#include "control/settings.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::control {
namespace {

// Debian's Abseil has a string_view of its own.
absl::string_view as_key(std::string_view name) { return {name.data(), name.size()}; }

bool still_keeps(const proto::GuestRecord* guest, const proto::Image& image,
                 const std::string& host) {
  if (guest == nullptr) return false;
  return std::ranges::any_of(ledger::images_of(*guest), [&](const proto::Image* current) {
    return current->log() == image.log() && current->manifest() == image.manifest() &&
           (has(current->hosts(), host) || has(current->wanted(), host));
  });
}

}  // namespace

Records::Records(ledger::Ledger& ledger) : ledger(ledger) {
  observe_guests();
  observe_others();
}

void Records::observe_guests() {
  ledger.guests.observe([this](const std::string& name, const auto* before, const auto* after) {
    if (before) count(name, *before, -1);
    if (after) count(name, *after, +1);
    if (!after || !after->has_uncommitted()) {
      handed_over_.erase(name);
    } else if (!before || before->uncommitted().move().id() != after->uncommitted().move().id()) {
      handed_over_[name] = now();
    }
    if (!after) {
      started_.erase(name);
    } else if (before &&
               (before->state() != after->state() || before->starting() != after->starting() ||
                before->instance() != after->instance())) {
      started_[name] = now();
    }
    note([&](Changes& changes) {
      changes.guests.insert(name);
      if (!before) return;
      for (const proto::Image* image : ledger::images_of(*before)) {
        for (const auto* replicas : {&image->hosts(), &image->wanted()}) {
          for (const auto& host : *replicas) {
            if (!still_keeps(after, *image, host)) changes.released.insert(host);
          }
        }
      }
    });
  });
  ledger.moves.observe([this](const std::string& name, const auto* before, const auto* after) {
    if (before) {
      Names& moves = moves_of_[before->gang()];
      moves.erase(name);
      if (moves.empty()) moves_of_.erase(before->gang());
    }
    if (after) moves_of_[after->gang()].insert(name);
    note([&](Changes& changes) {
      // A hostile host can write a tombstone for another's open move. The outcome replaces it.
      if (!before || (after && after->outcome() != before->outcome()))
        changes.moves.push_back(name);
    });
  });
}

void Records::observe_others() {
  ledger.hosts.observe([this](const std::string& name, const auto* before, const auto* after) {
    if (before) {
      racks_[before->rack()].erase(name);
      if (racks_[before->rack()].empty()) racks_.erase(before->rack());
      rack_of_.erase(name);
    }
    if (after) {
      racks_[after->rack()].insert(name);
      rack_of_[name] = after->rack();
    }
    note([&](Changes& changes) { changes.hosts.insert(name); });
  });
  ledger.power.observe([this](const std::string& name, const auto*, const auto*) {
    note([&](Changes& changes) { changes.hosts.insert(name); });
  });
  ledger.drains.observe([this](const std::string& name, const auto*, const auto* after) {
    open_drains_.erase(name);
    if (after && after->state() != proto::DrainRecord::FINISHED) open_drains_.insert(name);
    note([](Changes& changes) { changes.drains = true; });
  });
  const auto sets = [this](bool Changes::* flag) {
    return [this, flag](auto&&...) { note([&](Changes& changes) { changes.*flag = true; }); };
  };
  ledger.leaders.observe(sets(&Changes::leaders));
  ledger.places.observe(sets(&Changes::places));
  groups.observe(sets(&Changes::places));
  settings.observe([this](const std::string&, const auto* before, const auto*) {
    if (before == nullptr) return;
    for (const auto& [name, host] : ledger.hosts.all())  // their images may have too many replicas
      note([&](Changes& changes) { changes.hosts.insert(name); });
  });
}

std::vector<std::string> Records::answer_keys(const Names& hosts) const {
  std::vector<std::string> keys;
  for (const std::string& name : hosts) {
    if (const proto::HostRecord* host = ledger.hosts.find(name)) keys.push_back(host->answer_key());
  }
  return keys;
}

void Records::count(const std::string& name, const proto::GuestRecord& guest, int sign) {
  const std::string& group = guest.definition().group();
  const auto occupy = [&](const std::string& host) {
    Load& load = loads_[host];
    load.memory += sign * static_cast<int64_t>(guest.definition().memory_bytes());
    if (!group.empty()) add_count(load.groups, group, sign);
  };
  occupy(guest.owner());
  loads_[guest.owner()].guests += sign;
  states_[guest.state()] += sign;
  if (ledger::committed_image(guest) != nullptr) images_ += sign;
  if (guest.is_doubled()) sign > 0 ? void(doubled_.insert(name)) : void(doubled_.erase(name));
  if (guest.definition().has_libvirt() && guest.state() == proto::GuestRecord::RUNNING) {
    const std::string& uuid = guest.definition().libvirt().uuid();
    Names& same = running_as_[uuid];
    sign > 0 ? void(same.insert(name)) : void(same.erase(name));
    same.size() > 1 ? void(shared_uuids_.insert(uuid)) : void(shared_uuids_.erase(uuid));
    if (same.empty()) running_as_.erase(uuid);
  }
  if (!guest.has_move() && !guest.has_uncommitted()) return;
  occupy(guest.has_move() ? guest.move().destination() : guest.uncommitted().move().source());
  add_count(moving_in_, group, sign);
  Names& names = guest.has_move() ? moving_ : uncommitted_;
  if (sign > 0) {
    names.insert(name);
  } else {
    names.erase(name);
  }
}

void Records::stage(etcd::Transaction& to, const std::string& guest, etcd::Revision revision,
                    const ledger::Effect& effect) const {
  ledger.stage(to, guest, revision, effect);
  if (!effect.guest) return;
  for (const std::string& host : ledger::hosts_named_by(*effect.guest)) {
    if (ledger.guests_of(host).contains(guest)) continue;
    // A drain writes to its places as it starts, and expects its own record as it ends.
    for (const std::string& place : {host, rack_of(host)}) {
      ledger.places.expect(to, place, ledger.places.revision(place));
    }
    if (const proto::DrainRecord* drain = drain_of(host)) {
      ledger.drains.put(to, drain->gang().id(), ledger.drains.revision(drain->gang().id()), *drain);
    }
  }
}

void Records::follow(std::function<void()> wake) {
  GANGWAY_CHECK(!wake || !wake_);  // one term at a time
  wake_ = std::move(wake);
  changes_ = {};
}

void Records::note(const std::function<void(Changes&)>& change) {
  if (!wake_) return;
  change(changes_);
  wake_();
}

const Records::Load& Records::load(std::string_view host) const {
  return value_at(loads_, as_key(host));
}

const Names& Records::running_as(const std::string& uuid) const {
  return value_at(running_as_, uuid);
}

const Names& Records::hosts_in(std::string_view rack) const { return value_at(racks_, rack); }

const std::string& Records::rack_of(std::string_view host) const {
  return value_at(rack_of_, as_key(host));
}

Names Records::hosts_in(const proto::DrainRecord& drain) const {
  Names hosts;
  for (const auto& place : drain.places()) {
    hosts.insert(hosts_in(place).begin(), hosts_in(place).end());
    if (rack_of_.contains(place)) hosts.insert(place);
  }
  return hosts;
}

std::vector<std::string> Records::guests_in(const proto::DrainRecord& drain) const {
  std::vector<std::string> guests;
  for (const auto& host : drain.has_trial() ? Names{drain.trial().source()} : hosts_in(drain)) {
    for (const auto& guest : ledger.guests_of(host)) {
      if (ledger.guests.find(guest)->owner() == host && evicts(drain, guest, host))
        guests.push_back(guest);
    }
  }
  return guests;
}

bool Records::covers(const proto::DrainRecord& drain, std::string_view host) const {
  return has(drain.places(), host) || has(drain.places(), rack_of(host));
}

bool Records::evicts(const proto::DrainRecord& drain, std::string_view guest,
                     std::string_view host) const {
  return covers(drain, host) || (guest == drain.trial().guest() && host == drain.trial().source());
}

const proto::DrainRecord* Records::drain_of(std::string_view host) const {
  for (const auto& id : open_drains_) {
    if (const auto* drain = ledger.drains.find(id); covers(*drain, host)) return drain;
  }
  return nullptr;
}

const proto::PlaceRecord& Records::place(std::string_view name) const {
  static const proto::PlaceRecord kStrictest = [] {
    proto::PlaceRecord place;
    place.set_cordoned(true);
    place.set_cap_bits_per_second(kMinCap);
    return place;
  }();
  if (ledger.places.unreadable().contains(name)) return kStrictest;
  return value_at(ledger.places.all(), name).record;
}

bool Records::cordoned(std::string_view host) const {
  return place(host).cordoned() || place(rack_of(host)).cordoned() || drain_of(host) != nullptr;
}

bool Records::may_be_switched_off(std::string_view host) const {
  return cordoned(host) && ledger.guests_of(host).empty();
}

uint64_t Records::cap_within(std::string_view rack, uint64_t cap) const {
  const uint64_t own = place(rack).cap_bits_per_second();
  return own == 0 ? cap : std::min(cap, own);
}

Duration Records::uncommitted_for(const std::string& guest) const {
  const auto found = handed_over_.find(guest);
  return found == handed_over_.end() ? Duration() : now() - found->second;
}

Time Records::started_at(const std::string& guest) const {
  const auto found = started_.find(guest);
  return found == started_.end() ? Time::min() : found->second;
}

uint32_t Records::moving_in(std::string_view group) const {
  return value_at(moving_in_, as_key(group));
}

size_t Records::unreadable_moves_of(std::string_view gang) const {
  return std::ranges::count_if(ledger.moves.unreadable(), [&](const auto& each) {
    return !each.second.replaced || each.second.replaced->gang() == gang;
  });
}

const Names& Records::moves_of(std::string_view gang) const {
  return value_at(moves_of_, as_key(gang));
}

std::string state_name(proto::GuestRecord::State state) {
  std::string name = proto::GuestRecord::State_Name(state);
  for (char& letter : name) letter = std::tolower(letter);
  return name;
}

std::string excerpt(const std::string& text, size_t bytes) {
  const std::string start = printable(text.substr(0, bytes), Newlines::kReplace);
  return Error(Error::kFailed, "{}", start).what();  // which mends a character that was cut
}

}  // namespace gangway::control
