#include "agent/cpu_limit.h"

#include <gtest/gtest.h>

namespace gangway::agent {
namespace {

TEST(CpuLimit, IsTheLeastOfTheOpenDrains) {
  proto::RackView view;
  EXPECT_EQ(cpu_limit(view, 8), std::nullopt);
  view.add_gangs();
  EXPECT_EQ(cpu_limit(view, 8)->cores, 3.6);
  EXPECT_EQ(cpu_limit(view, 2)->cores, 1);
  view.add_gangs()->set_cpu_cores(6);
  EXPECT_EQ(cpu_limit(view, 8)->cores, 3.6);
  EXPECT_TRUE(cpu_limit(view, 8)->is_strict);
  EXPECT_EQ(cpu_limit(view, 64)->cores, 6);
}

TEST(CpuLimit, CannotBeSetToNothingByAHostileLeader) {
  for (const double cores : {-1.0, 1e-9, std::nan("")}) {
    proto::RackView view;
    view.add_gangs()->set_cpu_cores(cores);
    EXPECT_EQ(cpu_limit(view, 8)->cores, 3.6);
  }
}

}  // namespace
}  // namespace gangway::agent
