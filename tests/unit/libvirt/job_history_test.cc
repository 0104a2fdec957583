#include "libvirt/migration/job_history.h"

#include <gtest/gtest.h>

#include <algorithm>

namespace gangway::libvirt {
namespace {

enum Deed {
  kPass,
  kAskForPause,
  kGangwayStops,
  kOwnerSuspends,
  kToolStopsBriefly,
  kSwitchOver,
  kAbort
};

// A domain in a migration job, as libvirt and QEMU treat it. It knows what the owner wants.
struct Model {
  explicit Model(bool qemu_may_stop_it) {
    history.qemu_may_stop_it = qemu_may_stop_it;
    history.state = history.at_begin = {VIR_DOMAIN_RUNNING, VIR_DOMAIN_RUNNING_BOOTED};
    status("active");
    emit("MIGRATION_PASS", R"({"pass":1})");
  }

  bool runs() const { return history.state->state == VIR_DOMAIN_RUNNING; }
  void emit(std::string name, std::string details = "") {
    history.events.push_back({std::move(name), std::move(details), clock += 1ms});
  }
  void status(const std::string& word) { emit("MIGRATION", R"({"status":")" + word + "\"}"); }
  void stop() {
    if (runs()) emit("STOP");
    history.state = {VIR_DOMAIN_PAUSED, VIR_DOMAIN_PAUSED_MIGRATION};
  }
  void resume(int reason) {
    emit("RESUME");
    history.state = {VIR_DOMAIN_RUNNING, reason};
  }

  void act(Deed deed) {
    if (deed == kPass && !has_switched) emit("MIGRATION_PASS", R"({"pass":2})");
    if (deed == kAskForPause) {
      history.pause_asked_at = clock += 1ms;
      if (is_suspended && !has_switched) history.run_state = "paused";
    }
    if (deed == kGangwayStops && history.pause_asked_at && runs()) {
      history.gangway_stopped_it = true;
      stop();
    }
    if (deed == kOwnerSuspends && runs()) {
      is_suspended = true;
      stop();
    }
    if (deed == kToolStopsBriefly && runs()) {
      stop();
      resume(VIR_DOMAIN_RUNNING_UNPAUSED);
    }
    if (deed == kSwitchOver && (history.qemu_may_stop_it || !runs())) {
      emit("MIGRATION_PASS", R"({"pass":3})");
      stop();
      status("pre-switchover");
      status("device");
      emit("MIGRATION_PASS", R"({"pass":4})");
      has_switched = true;
    }
    if (deed == kAbort) {
      status("failed");
      if (!runs()) resume(VIR_DOMAIN_RUNNING_MIGRATION_CANCELED);
    }
  }

  JobHistory history;
  Time clock{};
  bool is_suspended = false;
  bool has_switched = false;
};

// Calls `visit` with each order of the deeds, up to the abort.
void for_each_order(const std::function<void(const Model&)>& visit) {
  for (const bool qemu_may_stop_it : {false, true}) {
    std::vector<Deed> deeds{
        kPass, kAskForPause, kGangwayStops, kOwnerSuspends, kToolStopsBriefly, kSwitchOver, kAbort};
    do {
      SCOPED_TRACE(testing::PrintToString(std::pair(qemu_may_stop_it, deeds)));
      Model model(qemu_may_stop_it);
      for (const Deed deed : deeds) {
        model.act(deed);
        if (deed == kAbort) break;
      }
      visit(model);
    } while (!testing::Test::HasFailure() && std::ranges::next_permutation(deeds).found);
  }
}

TEST(JobHistory, AnAbortKeepsTheOwnersSuspendAndNoOtherStopInEveryOrder) {
  for_each_order([](Model model) {
    EXPECT_TRUE(judge(model.history).has_failed);
    EXPECT_EQ(judge(model.history).should_be_paused, model.is_suspended);
    model.history.state.reset();
    EXPECT_EQ(judge(model.history).should_be_paused, model.is_suspended) << "without libvirtd";
  });
}

TEST(JobHistory, NoSuspendIsInventedWhereverLibvirtdDies) {
  for_each_order([](Model model) {
    model.history.state.reset();
    std::vector<QemuEvents::Event>& events = model.history.events;
    while (!model.is_suspended && !events.empty()) {
      EXPECT_FALSE(judge(model.history).should_be_paused) << events.size();
      // Until the tool has let it run again, its stop is a suspend.
      if (events.back().name == "RESUME" && events.end()[-2].name == "STOP") events.pop_back();
      events.pop_back();
    }
  });
}

TEST(JobHistory, WhatTheGuestDoesEndsTheMoveWheneverItComes) {
  for_each_order([](const Model& model) {
    for (const std::string name : {"SHUTDOWN", "SUSPEND", "GUEST_PANICKED", "WATCHDOG"}) {
      for (size_t at = 0; at <= model.history.events.size(); ++at) {
        JobHistory history = model.history;
        history.preserves_a_crash = true;
        history.events.insert(history.events.begin() + at, {name, R"({"action":"pause"})"});
        const Verdict verdict = judge(history);
        EXPECT_TRUE(verdict.change.starts_with("the guest")) << name;
        EXPECT_EQ(verdict.should_be_paused, name == "GUEST_PANICKED") << name;
      }
    }
  });
}

TEST(JobHistory, ASuspendIsKnownWithoutASavedRunState) {
  Model model(/*qemu_may_stop_it=*/true);
  for (const Deed deed : {kAskForPause, kPass, kOwnerSuspends, kSwitchOver}) model.act(deed);
  model.status("completed");
  EXPECT_TRUE(judge(model.history).should_be_paused);
  EXPECT_EQ(judge(model.history).change, "");
}

TEST(JobHistory, AStopForADisksErrorIsNoSuspend) {
  Model model(/*qemu_may_stop_it=*/true);
  model.emit("BLOCK_IO_ERROR", R"({"action":"stop"})");
  model.stop();
  model.act(kAbort);
  EXPECT_FALSE(judge(model.history).should_be_paused);
}

TEST(JobHistory, AGuestThatSleptAtBeginIsNotTakenForSuspended) {
  Model model(/*qemu_may_stop_it=*/true);
  model.history.at_begin = {VIR_DOMAIN_PMSUSPENDED, 0};
  EXPECT_FALSE(judge(model.history).should_be_paused);
  EXPECT_EQ(judge(model.history).change, "the guest went to sleep during its move");
}

TEST(JobHistory, AGuestIsWokenOnlyIfLibvirtHasLostTrackOfItsSleep) {
  const DomainState sleeps{VIR_DOMAIN_PMSUSPENDED}, runs{VIR_DOMAIN_RUNNING};
  EXPECT_EQ(next_repair(sleeps, "suspended"), Repair::kNone);
  EXPECT_EQ(next_repair(runs, "running"), Repair::kNone);
  EXPECT_EQ(next_repair({VIR_DOMAIN_PAUSED, VIR_DOMAIN_PAUSED_USER}, "paused"), Repair::kNone);
  EXPECT_EQ(next_repair(sleeps, "finish-migrate"), Repair::kWait);
  EXPECT_EQ(next_repair(sleeps, "paused"), Repair::kContinueInQemu);
  EXPECT_EQ(next_repair(runs, "suspended"), Repair::kWake);
}

}  // namespace
}  // namespace gangway::libvirt
