#include "agent/domains/settler.h"

#include <spdlog/spdlog.h>

#include "agent/disks/left_disks.h"
#include "agent/domains/award.h"
#include "agent/domains/own_disks.h"
#include "agent/nova/nova_host.h"
#include "guest/guessed_resume.h"
#include "ledger/rules/uncommitted.h"
#include "move/destination_move.h"
#include "move/recovery.h"

namespace gangway::agent {

using guest::DomainHost;
using ledger::Verdict;
using enum MoveStep;
using Autostart = MoveFacts::Autostart;
using Process = MoveFacts::Process;
using Word = MoveFacts::Word;
using Wait = proto::Verdict::Wait;

Task<bool> Settler::settle() {
  if (move_ != 0) record_ = co_await parts_.ledger.confirm(name_, move_);
  for (std::set<MoveFacts> seen;;) {
    co_await gather_facts();
    const MoveStep step = next_step(facts_);
    if (!seen.insert(facts_).second)
      throw Error(Error::kUnknown, "the end of its move has had no effect yet");
    co_await take(step);
    if (step == kRelease || step == kReleaseAndStart || step == kDiscard) co_return true;
    if (step == kAwaitDisks || step == kAwaitSearch || step == kAwaitKeeper) co_return false;
    const bool has_reported = step == kKeepSpare || step == kReportResumed || step == kReportDied;
    if (has_reported && record_ && record_->has_uncommitted()) co_return false;
  }
}

Task<> Settler::gather_facts() {
  const ledger::Self& self = parts_.ledger.self();
  facts_ = {.is_source = file_.source() == self.host,
            .has_rebooted = file_.boot_id() != self.boot_id,
            .verdict = ledger::verdict_of(record_, self.host, move_)};
  if (facts_.verdict != Verdict::kOpen && facts_.verdict != Verdict::kHandedOver &&
      facts_.verdict != Verdict::kLost) {
    parts_.locks.erase(domain_.uuid());
  }
  if (facts_.verdict != Verdict::kHandedOver && !facts_.is_source && domain_.has_local_disks()) {
    co_await parts_.libvirt.peek(
        [&](DomainHost& host) { host.permit_starts(domain_.uuid(), false); });
  }
  // These need nothing of libvirtd, which may be down.
  if (facts_.verdict == Verdict::kUnknown || facts_.verdict == Verdict::kOpen) co_return;

  const auto unadopted = co_await try_await(parts_.guests.adopt_rest(domain_.uuid()));
  instance_ = parts_.guests.domain(domain_.uuid());
  if (has_dead_copy()) co_await tidy_dead_copy();
  const DomainHost::State state = co_await parts_.libvirt.run(
      [&](DomainHost& host) { return host.state_of(domain_, directory_); });
  if (has_dead_copy()) co_return co_await gather_facts();  // it has ended during that call
  // A source needs its instance only while it holds it.
  if (unadopted && (!facts_.is_source || state.is_held)) throw Error(*unadopted);
  using enum DomainHost::Motion;
  facts_.process = state.motion == kShutOff    ? Process::kNone
                   : state.motion == kArriving ? Process::kArriving
                   : !state.is_held            ? Process::kFree
                   : state.motion == kRuns     ? Process::kHeldButRuns
                                               : Process::kHeld;
  // run_dir may have been emptied.
  if (!instance_ && (facts_.is_source ? state.is_held : facts_.process > Process::kArriving)) {
    instance_ = co_await parts_.guests.create(file_.guest(), InstanceId{file_.instance()},
                                              guest::Start::kFound);
  }
  if (instance_ && !instance_->vmm().is_alive() && facts_.process > Process::kArriving) {
    co_await parts_.guests.forget(instance_);
    throw Error(Error::kUnknown, "libvirt has not yet seen its QEMU end");
  }
  if (state.never_ran) facts_.arrival = MoveFacts::Arrival::kNeverRan;
  if (instance_ && instance_->has_run_here()) facts_.arrival = MoveFacts::Arrival::kRan;
  const bool has_ended = facts_.process == Process::kNone && !state.never_ran;
  if (has_ended || facts_.process == Process::kFree || facts_.process == Process::kHeldButRuns)
    move::PauseNote::end_unseen(directory_);
  facts_.is_defined = state.is_defined;
  facts_.autostart = state.is_autostart_parked ? Autostart::kParked
                     : state.autostart         ? Autostart::kOn
                                               : Autostart::kOff;
  // libvirt has used that up on a start which the hook refused.
  if (facts_.autostart == Autostart::kOff && facts_.has_rebooted && file_.saved().autostart_once())
    facts_.autostart = Autostart::kOn;
  facts_.owes_definition = file_.saved().persistent() && record_->uncommitted().awaits_arrival();
  if (record_->awaits_keeper())
    facts_.awaits_keeper = !co_await are_disks_torn(parts_, move_, domain_);
  if (!facts_.is_source && record_->uncommitted().awaits_arrival()) {
    doubt_ = co_await why_disks_are_missing(parts_, move_, domain_);
    facts_.lacks_disks = !doubt_.empty();
  }
  // After a return or an award, it has been decided which definition counts.
  if (facts_.verdict == Verdict::kLost && !facts_.is_source && file_.has_stamp() &&
      record_->state() == proto::GuestRecord::RUNNING) {
    const auto look = [&](DomainHost& host) { return host.stamp_of(domain_).definition; };
    facts_.is_redefined = co_await parts_.libvirt.peek(look) != file_.stamp();
  }
  const proto::Verdict& verdict = record_->verdict();
  facts_.word = ledger::is_award_due(verdict)               ? Word::kAwardDue
                : verdict.cleared_boot_id() == self.boot_id ? Word::kCleared
                : verdict.wait().cause() != Wait::NONE      ? Word::kWaiting
                                                            : Word::kUnasked;
  facts_.is_awarded = verdict.has_award();
  const bool has_won = facts_.verdict == Verdict::kWon || facts_.verdict == Verdict::kWonShutOff;
  if (!facts_.is_source || !has_won || facts_.is_awarded || facts_.process != Process::kNone)
    co_return;
  if (domain_.has_local_disks()) {
    doubt_ = co_await doubt_about_own_disks(parts_, move_, file_, verdict, is_returned(facts_),
                                            facts_.is_defined);
  } else if (is_returned(facts_) && (facts_.is_defined || !domain_.is_transient())) {
    // Without a definition here, the destination has the only one.
    doubt_ = co_await doubt_about_disks(parts_, file_.guest());
  }
  facts_.has_disks_in_doubt = !doubt_.empty();
}

// `virsh undefine` waits for an incoming migration, and takes effect as the guest resumes.
Task<> Settler::define_again() {
  co_await parts_.libvirt.run([&](DomainHost& host) { host.define_again(domain_, file_.saved()); });
  parts_.notices.add(name_, "redefined",
                     "somebody undefined it here before its move was committed, which needs a "
                     "definition. If it is to have none, `virsh undefine` it again");
}

bool Settler::has_dead_copy() const {
  return instance_ && !instance_->vmm().is_alive() && instance_->vmm().is_held();
}

// For a held copy that has ended. destroy() keeps libvirt from taking the guest's disks.
Task<> Settler::tidy_dead_copy() {
  const bool was_spare = facts_.is_source && record_->owner() != file_.source();
  if (was_spare && !instance_->retired()) {
    parts_.notices.add(name_, "destroyed",
                       fmt::format("its paused copy here has crashed or been destroyed. That has "
                                   "not stopped the guest, which is on {} now",
                                   record_->owner()));
  }
  co_await parts_.guests.destroy(std::exchange(instance_, nullptr));
}

Task<> Settler::take(MoveStep step) {
  Libvirt& libvirt = parts_.libvirt;
  switch (step) {
    case kResume:
      co_return co_await resume();
    case kEndProcess:
      co_return co_await end_process();
    case kUnparkAutostart:
      co_return co_await libvirt.run([&](DomainHost& host) { host.unpark_autostart(domain_); });
    case kCarryOutAward:
      if (!facts_.is_source) co_await sync_arrival();
      record_ = co_await carry_out_award(parts_, file_, record_->verdict().award());
      co_return;
    case kAwaitDisks:
      co_return co_await report_wait(Wait::DISKS);
    case kAwaitSearch:
      co_return co_await report_wait(Wait::SEARCH);
    case kEndWait:
      co_return co_await report_wait(Wait::NONE);
    case kDisownVerdict:
      record_ = co_await parts_.ledger.ask(ledger::settled_request(name_, move_));
      co_return;
    case kAwaitKeeper:
      if (facts_.is_source || facts_.process != Process::kNone) co_return;
      // A destination that has given the domain back still owns its disks, until an award.
      co_return co_await (record_->state() == proto::GuestRecord::STOPPED && !record_->is_awarded()
                              ? lend_names_for_award(parts_, move_, domain_)
                              : take_disks_names_back(parts_, move_, domain_));
    case kDefineAgain:
      co_return co_await define_again();
    case kUndefine:
      co_return co_await undefine();
    case kAbort:
      record_ = co_await parts_.ledger.ask(ledger::abort_request(
          name_, move_, parts_.ledger.self().host + " was no longer running its end of the move"));
      co_return;
    case kReportResumed:
    case kReportDied:
      co_return co_await report_arrival(step == kReportDied ? Report::DIED_ON_ARRIVAL
                                                            : Report::RESUMED);
    case kReportNeverRan:
      co_await take_disks_names_back(parts_, move_, domain_);
      co_return co_await report(Report::NEVER_RAN);
    case kGiveBack:
      refusal_ = doubt_;
      co_return co_await report(Report::GIVEN_BACK);
    case kKeepSpare:
      if (facts_.process != Process::kHeld && facts_.process != Process::kHeldButRuns)
        instance_.reset();
      if (instance_) co_await libvirt.run([&](DomainHost&) { instance_->vmm().keep_paused(); });
      co_return co_await check_left_copy();
    case kStayFenced:
      throw why_fenced();
    case kDiscard:
      if (instance_) co_await parts_.guests.destroy(std::exchange(instance_, nullptr));
      co_await libvirt.run([&](DomainHost& host) { host.discard_arrival(domain_, directory_); });
      [[fallthrough]];
    case kRelease:
    case kReleaseAndStart:
      co_return co_await release(step == kReleaseAndStart);
  }
}

Task<> Settler::resume() {
  if (!facts_.is_source && facts_.process == Process::kHeld) {
    co_await resume_arrival();
  } else {
    if (facts_.is_source) co_await claim_disks(parts_, move_, domain_, /*must_be_here=*/false);
    move::PauseNote::renew(directory_);
    const auto end_hold = [&] {
      if (!facts_.is_source)
        instance_->vmm().stay_suspended();  // it has run: any pause is a user's
      instance_->vmm().resume();
    };
    co_await blocking().run(end_hold, Priority::kUrgent);
  }
  if (!refusal_.empty()) co_return;
  if (!instance_->vmm().is_alive())
    throw Error(Error::kFailed, "its QEMU has died as it was resumed");
  move::PauseNote::end(directory_);
  instance_->note_running();
}

// Others may have resumed it after Finish and suspended it again, while no daemon was here. So it
// is resumed only if its memory is still what was sent. If that differs although it has never run,
// the source's copy is the better one.
Task<> Settler::resume_arrival() {
  using Ran = guest::Vmm::Ran;
  guest::Vmm& vmm = instance_->vmm();
  const Ran ran = co_await blocking().run([&] { return vmm.ran_since_arrival(); });
  const bool is_untouched =
      ran != Ran::kYes && co_await move::matches_root(*instance_, record_->uncommitted());
  if (!is_untouched && ran == Ran::kNo &&
      co_await blocking().run([&] { return vmm.forbid_resume(); })) {
    refusal_ = "its memory changed before it had run";
    co_return spdlog::warn("it goes back to its source: {}: guest={}", refusal_, name_);
  }
  if (is_untouched) {
    move::PauseNote::renew(directory_);
    refusal_ = co_await blocking().run([&] { return move::first_resume(vmm); }, Priority::kUrgent);
    if (!refusal_.empty())
      spdlog::warn("it goes back to its source: {}: guest={}", refusal_, name_);
    co_return;
  }
  move::PauseNote::end_unseen(directory_);
  co_await blocking().run([&] {
    vmm.stay_suspended();
    vmm.resume();
  });
  if (ran == Ran::kYes) co_return;
  parts_.notices.add(name_, "kept",
                     "it stays paused, since somebody may have resumed and suspended it after it "
                     "had arrived. If nobody has, `virsh resume` it");
}

Task<> Settler::end_process() {
  if (facts_.process == Process::kArriving) {
    co_await parts_.libvirt.run([&](DomainHost& host) { host.end_arrival(domain_, directory_); });
  } else if (facts_.is_source && facts_.verdict == Verdict::kLost) {
    co_await end_spare_copy();
  } else {
    // Only this copy has a transient domain's current XML. A restored store may have none.
    if (facts_.is_source && facts_.word == Word::kAwardDue && !facts_.is_defined)
      co_await parts_.libvirt.run(
          [&](DomainHost& host) { host.define_again(domain_, file_.saved()); });
    co_await parts_.guests.destroy(instance_);
  }
  if (facts_.process != Process::kFree) co_return;
  parts_.notices.add(name_, "destroyed",
                     fmt::format("it still ran here, but was given back to {}", record_->owner()));
}

// For a source after the handover, whose daemon has not reported its check: see move/recovery.h.
// After an award the disks are kept in any case.
Task<> Settler::check_left_copy() {
  LeftDisks disks(*parts_.disks, name_, move_, domain_);
  std::optional<uint64_t> on_disks;
  if (domain_.has_local_disks() && !record_->is_awarded())
    on_disks = co_await disks.check_by_notes();
  if (facts_.verdict == Verdict::kHandedOver) {
    co_await move::check_after_restart(parts_.ledger, *record_, instance_, on_disks);
  } else {
    if (instance_) co_await move::make_owed_check(parts_.ledger, instance_, directory_, on_disks);
    // Its paused copy may have gone.
    if (on_disks > 0) co_await report_differing_disks(parts_, name_, move_, *on_disks);
  }
  disks.remove_notes();
}

// Commands for a moving domain wait for its job, which ends with the source's copy. They would then
// succeed on the stopped domain, and never reach the guest. So the definition goes in the same
// step, even one that was edited too late to follow the guest.
Task<> Settler::end_spare_copy() {
  co_await check_left_copy();
  const bool was_edited = co_await is_edited();
  std::string kept;  // if this fails, the next step undefines it
  const auto keep = [&](DomainHost& host) { return host.prepare_to_undefine(domain_.uuid()); };
  co_await try_await(parts_.libvirt.run(keep), kept);
  if (has_dead_copy()) co_return co_await tidy_dead_copy();  // its check may have taken hours
  instance_->vmm().set_undefines(!kept.empty());
  spdlog::debug("ending its copy: guest={}", name_);
  co_await parts_.guests.destroy(instance_);
  spdlog::debug("ended its copy: guest={}", name_);
  if (instance_->vmm().was_open_to_commands()) {
    parts_.notices.add(name_, "notice",
                       fmt::format("its paused copy here took commands for a while, as after a "
                                   "restart of libvirtd. If you gave one then, give it again on {}",
                                   record_->owner()));
  }
  const DomainHost::State after = co_await parts_.libvirt.run(
      [&](DomainHost& host) { return host.state_of(domain_, directory_); });
  if (!after.is_defined) tell_undefined(kept, was_edited);
}

Task<> Settler::undefine_locked(DomainHost::DefinitionLock lock) {
  const std::string kept = co_await parts_.libvirt.run(
      [&](DomainHost& host) { return host.prepare_to_undefine(domain_.uuid()); });
  if (kept.empty()) co_return;
  const bool was_edited = co_await is_edited();
  co_await parts_.libvirt.run([&](DomainHost&) { lock(); });
  tell_undefined(kept, was_edited);
}

Task<> Settler::undefine() {
  if (auto lock = parts_.locks.extract(domain_.uuid()))
    co_await undefine_locked(std::move(lock.mapped()));
  const bool was_edited = co_await is_edited();
  const auto remove = [&](DomainHost& host) { return host.undefine(domain_.uuid()); };
  tell_undefined(co_await parts_.libvirt.run(remove), was_edited);
}

Task<bool> Settler::is_edited() {
  const auto stamp =
      co_await parts_.libvirt.peek([&](DomainHost& host) { return host.stamp_of(domain_); });
  co_return file_.has_stamp() &&
      stamp != DomainHost::Stamp{file_.stamp(), file_.saved().autostart()};
}

void Settler::tell_undefined(const std::string& kept, bool is_edited) {
  if (kept.empty()) return;
  has_undefined_ = true;
  // An event for each ordinary move would bury all others.
  const std::string text = "it has left this host; a copy is in " + kept;
  if (file_.source() != file_.destination() && record_ && !record_->is_awarded()) {
    spdlog::info("{}: guest={}", text, name_);
  } else {
    parts_.notices.add(name_, "undefined", text);
  }
  if (!is_edited) return;
  parts_.notices.add(name_, "kept",
                     "its definition was changed here after its move's pause, and may be newer "
                     "than the one that the guest has now; compare that with the copy in " +
                         kept);
}

Task<> Settler::sync_arrival() {
  proto::SavedDomain saved = file_.saved();
  if (facts_.has_rebooted && !facts_.is_awarded)
    saved.clear_autostart_once();  // release() uses it up
  co_await parts_.libvirt.run([&](DomainHost& host) { host.sync_arrival(domain_, saved); });
}

// The commit then waits for the source, which may read its disks for hours. They belong to this
// host meanwhile, and no later report gives them back.
Task<> Settler::report_arrival(Report::What what) {
  if (facts_.process == Process::kFree) instance_->note_running();
  if (record_->uncommitted().awaits_arrival()) {
    co_await sync_arrival();
    co_await report(what);
  }
  if (domain_.has_local_disks() && !domain_.is_shut_off() && record_ &&
      ledger::is_uncommitted(*record_, move_) && !ledger::awaits_arrival(*record_)) {
    co_await permit_starts(parts_, move_, domain_);
  }
}

Task<> Settler::report(Report::What what) {
  const auto pause = move::PauseNote::read(directory_);
  proto::ChangeGuest change =
      ledger::arrival_request(parts_.ledger.self(), name_, instance_made_by(move_), what,
                              pause ? pause->length() : Duration(), refusal_);
  change.mutable_report()->set_pause_end_unseen(pause && pause->is_end_unseen);
  record_ = co_await parts_.ledger.ask(std::move(change), ledger::Urgent::kSoon);
}

Task<> Settler::report_wait(Wait::Cause cause) {
  proto::ChangeGuest change = ledger::confirm_request(name_, move_);
  Wait& wait = *change.mutable_confirm()->mutable_wait();
  wait.set_cause(cause);
  wait.set_boot_id(parts_.ledger.self().boot_id);
  wait.set_boot_id_of_move(file_.boot_id());
  const Wait& known = record_->verdict().wait();
  if (known.cause() != cause || known.boot_id() != wait.boot_id())
    record_ = co_await parts_.ledger.ask(std::move(change));
  parts_.inventory.set_doubt(move_, cause == Wait::DISKS ? doubt_ : "");
}

Task<> Settler::release(bool start) {
  const bool has_won = facts_.verdict != Verdict::kLost;
  // An earlier daemon may have died between undefining it and syncing that.
  if (!has_won) co_await undefine();
  if (facts_.is_source && domain_.has_local_disks()) {
    if (!has_won) co_await check_left_copy();
    LeftDisks(*parts_.disks, name_, move_, domain_).remove_notes();
  }
  co_await (has_won ? claim_disks(parts_, move_, domain_, /*must_be_here=*/facts_.is_defined)
                    : give_up_disks(parts_, file_, *record_));
  if (!has_won && facts_.is_source && domain_.is_shut_off() && !has_undefined_) {
    parts_.notices.add(name_, "notice",
                       fmt::format("it was undefined here already as its move ended. If you did "
                                   "that, `virsh undefine` it on {} too",
                                   file_.destination()));
  }
  // An administrator may have given it to a destination that has reported nothing.
  if (!facts_.is_source && facts_.verdict == Verdict::kWonShutOff) co_await sync_arrival();
  if (facts_.is_source) {
    const bool runs = has_won ? facts_.process != Process::kNone
                              : record_->state() == proto::GuestRecord::RUNNING;
    if (has_won && runs && instance_) {
      instance_->note_running();
      if (std::filesystem::remove(guest::guessed_resume_note(directory_))) {
        parts_.notices.add(name_, "notice",
                           "it was found paused after libvirtd had restarted in its move, and has "
                           "been resumed. If you had suspended it, `virsh suspend` it again");
      }
      co_await move::report_outlasting_pause(parts_.ledger.unfenced(), *instance_, directory_);
    }
    if (parts_.nova != nullptr)
      co_await parts_.nova->claims().note_outcome(domain_.uuid(), /*has_moved=*/!has_won);
    std::string host = runs ? record_->owner() : "";
    if (!has_won && parts_.hooks.runs_after(file_))
      host = co_await parts_.ledger.unfenced().locate_domain(move_);
    co_await parts_.hooks.after_move(file_, host, record_->owner());
  }
  if (has_won && facts_.has_rebooted && facts_.process == Process::kNone)
    co_await parts_.libvirt.run([&](DomainHost& host) { host.tidy_disks(domain_); });
  if (has_won && file_.saved().persistent() && !facts_.is_defined &&
      facts_.process == Process::kFree) {
    parts_.notices.add(name_, "notice",
                       "somebody has undefined it here during its move, so it runs without a "
                       "definition; `gangway vm definition` prints the one that it had");
  }
  const bool is_down = facts_.process == Process::kNone && facts_.is_defined && !start;
  if (!facts_.is_source && facts_.verdict == Verdict::kWonShutOff && is_down) {
    parts_.notices.add(name_, "kept",
                       fmt::format("it stopped in its move, and is shut off on {}; start it there "
                                   "with `virsh start`",
                                   file_.destination()));
  }
  // `gangway vm settle` points to this line if the store loses the verdict.
  if (!has_won && record_->owner() == file_.source() &&
      record_->state() == proto::GuestRecord::RUNNING)
    spdlog::warn("move {:016x} was aborted, and it has not run here: guest={}", file_.move(),
                 name_);
  co_await parts_.files.remove(domain_.uuid());
  parts_.inventory.note_changed(domain_.uuid());
  if (start) {
    spdlog::info("starting it, as libvirt would have at boot: guest={}", name_);
    const auto boot = [&](DomainHost& host) { host.start(domain_.uuid()); };
    if (const auto error = co_await try_await(parts_.libvirt.run(boot)))
      parts_.notices.add(name_, "kept", fmt::format("its autostart failed: {}", error->what()));
  }
  co_await parts_.ledger.ask(ledger::settled_request(name_, move_));
  spdlog::debug("settled: guest={}", name_);
}

Error Settler::why_fenced() const {
  const std::string path = parts_.files.path_of(domain_.uuid());
  if (move_ == 0) {
    return {Error::kCorrupt,
            "its move file cannot be read, so libvirt does not start it. Find out whether another "
            "host has the domain, undefine it here if so, and then remove {}",
            path};
  }
  if (facts_.verdict == Verdict::kLost) {
    return {Error::kCorrupt,
            "it is active here, although its move gave it to {}. Stop it here, or stop it there "
            "and remove {}",
            record_->owner(), path};
  }
  return {Error::kCorrupt,
          "the ledger does not know its move from {} to {}. Find out which of them has the domain, "
          "and run `gangway vm settle {} --on HOST`",
          file_.source(), file_.destination(), name_};
}

}  // namespace gangway::agent
