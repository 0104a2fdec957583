// What a guest of KVM pays, by KVM's own count of its faults. These tests need debugfs and a
// processor with nested paging, as under lab/kvm/run.
#include <fstream>

#include "integration/guest/devious.h"

namespace gangway::guest {
namespace {

class Kvm : public DeviousGuest, public testing::WithParamInterface<const char*> {
 protected:
  static constexpr uint64_t kWrittenInPass = kBytes / 2 / kMiB;

  void SetUp() override {
    DeviousGuest::SetUp();
    std::string nested_paging;
    std::ifstream("/sys/module/kvm_amd/parameters/npt") >> nested_paging;
    std::ifstream("/sys/module/kvm_intel/parameters/ept") >> nested_paging;
    if (IsSkipped() || nested_paging != "Y" || ::access(kCounters, R_OK) != 0) GTEST_SKIP();
    boot(GetParam());
    ASSERT_TRUE(tries("kvm-pass"));
  }

  ~Kvm() override {
    if (guest_) guest_->retire();
  }

  uint64_t counter(const char* name) const {
    for (const Path& folder : std::filesystem::directory_iterator(kCounters)) {
      if (!folder.filename().string().starts_with(fmt::format("{}-", pid()))) continue;
      return std::stoull(procfs::read(folder / name).value());
    }
    throw Error(Error::kNotFound, "KVM has no counters for process {}", pid());
  }

  uint64_t faults_in_a_pass() {
    const uint64_t before = counter("pf_taken");
    EXPECT_TRUE(tries("kvm-pass"));
    return counter("pf_taken") - before;
  }

 private:
  static constexpr char kCounters[] = "/sys/kernel/debug/kvm";
};

TEST_P(Kvm, AGuestThatIsOnlyHashedAndInspectedTakesNoFault) {
  const uint64_t huge = counter("pages_2m");
  guest_->note_running();
  run_until([&] { return guest_->stale().none(); });
  EXPECT_EQ(memory().inspect(), std::nullopt);
  EXPECT_EQ(faults_in_a_pass(), 0);
  EXPECT_EQ(counter("pages_2m"), huge);
}

TEST_P(Kvm, AScanCostsAGuestOnlyWhatItWroteAndAnAbortGivesItsHugePagesBack) {
  const uint64_t huge = counter("pages_2m");
  hash_stale_pages();
  result_of(guest_->tracker().start(PageTracker::End::kSource));
  for (int pass = 0; pass < 2; ++pass) faults_in_a_pass();  // its huge pages are split
  for (int scan = 0; scan < 5; ++scan) {
    result_of(guest_->scan(Priority::kNormal));
    EXPECT_EQ(guest_->tracker().take_reported().count(), kWrittenInPass);
    const uint64_t faults = faults_in_a_pass();
    RecordProperty("faults", std::to_string(faults));
    EXPECT_LE(faults, 2 * kWrittenInPass);  // for a read, and for a write
  }
  guest_->note_running();
  run_until([&] {
    return smaps_bytes("AnonHugePages") == huge * kHugePageBytes &&
           !guest_->tracker().has_started();
  });
  faults_in_a_pass();
  EXPECT_EQ(counter("pages_2m"), huge);
}

INSTANTIATE_TEST_SUITE_P(, Kvm, testing::Values("small", "huge"));

}  // namespace
}  // namespace gangway::guest
