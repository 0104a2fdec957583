#include "cli/vm_file.h"

#include "support/scratch.h"

namespace gangway::cli {
namespace {

const std::string kStart = "[[vm]]\nname = 'web'\nmemory = '8MiB'\n";
const std::string kWhole = kStart + "emulated = { arguments = ['a', 'b'] }\n";

std::vector<api::NewVm> read(const std::string& text) {
  return read_definitions(Scratch().write("vms.toml", text));
}

TEST(Definitions, AreRead) {
  const auto vms = read(kWhole + "rack = 'r1'\ntenant = 'acme'\nisolated = true\n");
  ASSERT_EQ(vms.size(), 1);
  EXPECT_EQ(vms[0].rack(), "r1");
  EXPECT_TRUE(vms[0].definition().isolated());
  EXPECT_THAT(vms[0].definition().emulated().arguments(), testing::ElementsAre("a", "b"));
}

TEST(Definitions, MistakesAreLocated) {
  EXPECT_THAT([] { read(kWhole + kWhole); }, Fails(Error::kInvalid, ":6: vm.name: is used twice"));
  EXPECT_THAT([] { read(kStart); }, Fails(Error::kInvalid, "vm.emulated: is missing"));
  EXPECT_THAT([] { read(kStart + "emulated = { argumens = [] }"); },
              Fails(Error::kInvalid, ":4: vm.emulated.argumens: unknown key"));
  EXPECT_THAT([] { read(kWhole + "host = '../x'"); }, Fails(Error::kInvalid, ":5: vm.host"));
}

}  // namespace
}  // namespace gangway::cli
