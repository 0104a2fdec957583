#include "base/command.h"

#include <fmt/format.h>
#include <gmock/gmock.h>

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

}  // namespace
}  // namespace gangway
