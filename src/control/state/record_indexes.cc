// Keeps the indexes of Records in step with the ledger. records.cc answers questions from them.
#include "control/state/records.h"
#include "ledger/rules/huge_pages.h"
#include "ledger/rules/staging.h"
#include "ledger/rules/uncommitted.h"

namespace gangway::control {
namespace {

bool still_keeps(const proto::GuestRecord* guest, const proto::Image& image,
                 const std::string& host) {
  if (guest == nullptr) return false;
  return std::ranges::any_of(ledger::images_of(*guest), [&](const proto::Image* current) {
    return current->log() == image.log() && current->manifest() == image.manifest() &&
           (has(current->hosts(), host) || has(current->wanted(), host));
  });
}

bool awaits_restart(const proto::GuestRecord& guest) {
  using State = proto::GuestRecord;
  if (guest.state() == State::RUNNING || guest.state() == State::DELETING) return false;
  return guest.state() == State::STOPPED || guest.state() == State::FAILED || guest.has_restart();
}

}  // namespace

Records::Records(ledger::Ledger& ledger) : ledger(ledger) {
  observe_guests();
  observe_moves();
  observe_others();
}

void Records::observe_guests() {
  ledger.guests.observe([this](const std::string& name, const auto* before, const auto* after) {
    if (const auto* seen = before ? before : listed(name)) count(name, *seen, -1);
    if (const auto* seen = after ? after : listed(name)) count(name, *seen, +1);
    if (before) moving_as_.erase(before->definition().libvirt().uuid());
    if (after && after->definition().has_libvirt())
      moving_as_[after->definition().libvirt().uuid()] = name;
    if (after && awaits_restart(*after)) {
      down_since_.try_emplace(name, now());
    } else {
      down_since_.erase(name);
    }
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
}

void Records::observe_moves() {
  const auto key_of = [](const proto::MoveRecord& move) {
    return move.domain().definition().libvirt().is_shut_off() ? definitions_of(move.gang())
                                                              : move.gang();
  };
  ledger.moves.observe(
      [this, key_of](const std::string& name, const auto* before, const auto* after) {
        for (const auto& [move, sign] : {std::pair(before, -1), std::pair(after, +1)}) {
          if (move && move->outcome() == proto::MoveRecord::COMMITTED)
            add_count(commits_, fmt::format("{} {}", move->gang(), move->guest()), sign);
        }
        if (before) {
          Names& moves = moves_of_[key_of(*before)];
          moves.erase(name);
          if (moves.empty()) moves_of_.erase(key_of(*before));
          for (const std::string& end : before->domain().unsettled()) {
            if (ledger.unsettled_moves_of(end).empty()) unsettled_hosts_.erase(end);
          }
        }
        if (after) {
          moves_of_[key_of(*after)].insert(name);
          for (const std::string& end : after->domain().unsettled()) unsettled_hosts_.insert(end);
          if (after->has_domain() && on_verdict_) on_verdict_(before, *after);
        }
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
    open_stagings_.erase(name);
    if (after && after->state() != proto::DrainRecord::FINISHED)
      (ledger::is_staging(*after) ? open_stagings_ : open_drains_).insert(name);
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
    for (const auto& [name, host] :
         ledger.hosts.readable())  // their images may have too many replicas
      note([&](Changes& changes) { changes.hosts.insert(name); });
  });
}

void Records::count(const std::string& name, const proto::GuestRecord& guest, int sign) {
  const std::string& group = guest.definition().group();
  const auto occupy = [&](const std::string& host) {
    Load& load = loads_[host];
    load.memory += sign * static_cast<int64_t>(guest.definition().memory_bytes());
    load.vcpus += sign * static_cast<int64_t>(guest.definition().vcpus());
    load.huge.add(ledger::huge_pages_of(guest.definition()), sign);
    if (group.empty()) return;
    add_count(load.groups, group, sign);
    add_count(hosts_of_group_[group], host, sign);
    if (hosts_of_group_[group].empty()) hosts_of_group_.erase(group);
  };
  occupy(guest.owner());
  loads_[guest.owner()].guests += sign;
  states_[guest.state()] += sign;
  if (ledger::committed_image(guest) != nullptr) images_ += sign;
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

void Records::list(const std::string& name, Listed guest) {
  if (guest && guest->definition().name() != name) {
    auto renamed = std::make_shared<proto::GuestRecord>(*guest);
    renamed->mutable_definition()->set_name(name);
    guest = std::move(renamed);
  }
  const Listed before = value_at(listed_, name);
  if (before == guest ||
      (before && guest && before->SerializeAsString() == guest->SerializeAsString())) {
    return;
  }
  const bool counts = ledger.guests.find(name) == nullptr;
  if (before) {
    if (counts) count(name, *before, -1);
    listed_on_[before->owner()].erase(name);
    listed_.erase(name);
  }
  if (guest) {
    if (counts) count(name, *guest, +1);
    listed_on_[guest->owner()].insert(name);
    listed_[name] = std::move(guest);
  }
  note([&](Changes& changes) { changes.guests.insert(name); });
}

void Records::follow(std::function<void()> wake, OnVerdict on_verdict) {
  GANGWAY_CHECK(!wake || !wake_);  // one term at a time
  wake_ = std::move(wake);
  on_verdict_ = std::move(on_verdict);
  while (!listed_.empty()) list(std::string(listed_.begin()->first), nullptr);
  changes_ = {};
}

void Records::note(const std::function<void(Changes&)>& change) {
  if (!wake_) return;
  change(changes_);
  wake_();
}

}  // namespace gangway::control
