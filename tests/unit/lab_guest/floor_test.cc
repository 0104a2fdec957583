#include "guest/floor.h"

#include "unit/lab_guest/fixture.h"

namespace lab {
namespace {

// The contract's definition, done the slow and obvious way: the leaving guests' pages (only those
// of `rack`, if given) that no other guest holds.
double plain_floor(const std::vector<Snapshot>& guests, const std::string& rack = "") {
  const auto counts = [&](const Snapshot& g) {
    return g.leaving && (rack.empty() || g.rack == rack);
  };
  std::map<std::string, std::set<std::string>> seen;
  for (const Snapshot& guest : guests) {
    if (counts(guest)) continue;
    seen[guest.spec.isolated_tenant].merge(distinct_pages(memory_of(guest.spec, guest.writes)));
  }
  std::map<std::string, Memory> streams;
  for (const Snapshot& guest : guests) {
    if (!counts(guest)) continue;
    const std::string& tenant = guest.spec.isolated_tenant;
    for (const std::string& page : pages_of(memory_of(guest.spec, guest.writes))) {
      if (page == kZeroPage || !seen[tenant].insert(page).second) continue;
      streams[tenant].insert(streams[tenant].end(), page.begin(), page.end());
    }
  }
  double bytes = 0;
  for (const auto& [tenant, stream] : streams) bytes += compressed(stream);
  return bytes;
}

TEST(Floor, IsExactlyTheContracts) {
  const Json open = {{"zero", 0.2}, {"pools", {{"skewed", 0.4}}}};
  Json isolated = open;
  isolated.update({{"tenant", "bank"}, {"isolated", true}});
  const std::vector<Snapshot> guests = {{spec_of("resident", open), 100, "r3", false},
                                        {spec_of("a", open), 5000, "r1"},
                                        {spec_of("b", open), 0, "r1"},
                                        {spec_of("c", open), 7000, "r2"},
                                        {spec_of("d", isolated), 10, "r1"},
                                        {spec_of("e", isolated), 10, "r2"}};
  const Floor floor = find_floor(guests);
  EXPECT_EQ(floor.bytes, plain_floor(guests));
  EXPECT_EQ(floor.rack_bytes.at("r1"), plain_floor(guests, "r1"));
  EXPECT_EQ(floor.rack_bytes.at("r2"), plain_floor(guests, "r2"));
  EXPECT_EQ(floor.rack_bytes.size(), 2);
  EXPECT_EQ(floor.pages, 5 * 4096);
}

}  // namespace
}  // namespace lab
