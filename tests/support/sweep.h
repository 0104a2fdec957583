#pragma once

#include <gtest/gtest.h>

#include <functional>

#include "base/file.h"
#include "support/failing_calls.h"

namespace gangway {

// Runs `step` with its nth call below that folder failing. Returns that call, or "" if there were
// fewer. `has_thrown` tells how the step ended.
inline std::string fail_nth_call(int n, const Path& folder, const std::function<void()>& step,
                                 bool& has_thrown) {
  FailingCalls& plan = failing_calls();
  std::snprintf(plan.part, sizeof plan.part, "%s", folder.filename().c_str());
  plan.failed[0] = 0;
  plan.left = n;
  has_thrown = false;
  try {
    step();
  } catch (const std::runtime_error&) {
    has_thrown = true;
  }
  plan.left = 0;
  return plan.failed;
}

// Fails each of the step's calls in turn, and at last none. A failed sync must make it throw.
inline void sweep(const Path& folder, const std::function<void()>& prepare,
                  const std::function<void()>& step, const std::function<void(bool)>& check) {
  for (int n = 1;; ++n) {
    prepare();
    bool has_thrown = false;
    const std::string failed = fail_nth_call(n, folder, step, has_thrown);
    SCOPED_TRACE(failed);
    if (failed.empty()) {
      EXPECT_GT(n, 1);
      EXPECT_FALSE(has_thrown);
      return check(has_thrown);
    }
    EXPECT_TRUE(has_thrown || !(failed.starts_with("fsync") || failed.starts_with("fdatasync")));
    check(has_thrown);
  }
}

// Whichever call fails, the question throws or has its usual answer.
inline void expect_no_other_answer(const Path& folder, const auto& ask) {
  const auto usual = ask();
  sweep(folder, [] {}, [&] { EXPECT_EQ(ask(), usual); }, [](bool) {});
}

}  // namespace gangway
