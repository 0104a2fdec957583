#include "base/command.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <poll.h>
#include <unistd.h>

#include "base/file.h"
#include "support/scratch.h"

namespace gangway {
namespace {

using testing::HasSubstr;

CommandResult shell(const std::string& script, Duration timeout = 5min) {
  return run_command({"sh", "-c", script}, {"GIVEN=value"}, timeout);
}

TEST(Command, GivesItsStatusAndLastLine) {
  const CommandResult result = shell("seq 100000; echo $GIVEN >&2; exit 3");
  EXPECT_EQ(result.status, 3);
  EXPECT_EQ(result.output, "value");
}

TEST(Command, ThatCannotRunOrDoesNotEndHasNoStatus) {
  EXPECT_THAT(run_command({"/no/such/program"}, {}, 1s).output, HasSubstr("cannot be run"));
  EXPECT_EQ(shell("kill -9 $$").status, std::nullopt);
  for (const char* endless : {"sleep 1000", "yes", "exec >&- 2>&-; sleep 1000"}) {
    const CommandResult result = shell(endless, 50ms);
    EXPECT_EQ(result.status, std::nullopt);
    EXPECT_THAT(result.output, HasSubstr("did not end"));
  }
}

TEST(Command, ThatWouldDieWithUsLeadsItsGroupAndMayLeaveProcessesBehind) {
  const auto run = [](const std::string& script) {
    return run_command({"sh", "-c", script}, {}, 5min, IfWeDie::kKill);
  };
  EXPECT_EQ(run("kill -s 0 -- -$$ && exit 3").status, 3);
  const pid_t left = std::stoi(run("sleep 100 & echo $!").output);
  EXPECT_EQ(run(fmt::format("grep -qv ') Z ' /proc/{0}/stat && kill {0}", left)).status, 0);
}

TEST(Command, LeavesAJobThatCanGoOnPrinting) {
  const Scratch folder;
  const std::string go = folder / "go", status = folder / "status";
  ASSERT_EQ(shell(fmt::format("mkfifo {} {}", go, status)).status, 0);
  const std::string job = fmt::format("read line <{}; seq 100000; echo $? >{}", go, status);
  EXPECT_EQ(shell(fmt::format("({}) &", job)).status, 0);
  EXPECT_EQ(shell(fmt::format("echo >{}; cat {}", go, status)).output, "0");
}

// `run` gets a script whose step has its own process group, and holds a pipe open while it lives.
template <typename Run>
void expect_end_of_step(const std::string& first_command, Run run) {
  std::array<int, 2> ends{};
  ASSERT_EQ(::pipe(ends.data()), 0);
  const File ours(ends[0]);
  File theirs(ends[1]);
  run(fmt::format("exec 9>/proc/$PPID/fd/{}; timeout 100 sh -c \"{}; sleep 100\"; true", ends[1],
                  first_command));
  theirs = File();
  pollfd closed{ours.descriptor(), POLLIN};
  EXPECT_EQ(::poll(&closed, 1, 60'000), 1);
}

TEST(Command, ThatDiesWithUsTakesAlongAStepInAnotherGroup) {
  expect_end_of_step("kill -9 $PPID", [](const std::string& script) {
    EXPECT_EXIT(run_command({"sh", "-c", script}, {}, 5min, IfWeDie::kKill),
                testing::KilledBySignal(SIGKILL), "");
  });
}

TEST(Command, ThatTimesOutTakesAlongAStepInAnotherGroup) {
  expect_end_of_step("true", [](const std::string& script) {
    EXPECT_EQ(run_command({"sh", "-c", script}, {}, 200ms, IfWeDie::kKill).status, std::nullopt);
  });
}

}  // namespace
}  // namespace gangway
