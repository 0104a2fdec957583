#include <fcntl.h>
#include <sys/mman.h>
#include <sys/xattr.h>

#include "disks/custody.h"
#include "disks/hints.h"
#include "disks/old_copies.h"
#include "support/scratch.h"

namespace gangway::disks {
namespace {

namespace fs = std::filesystem;
using testing::ElementsAre;
using testing::IsEmpty;

constexpr uint64_t kMove = 0xabc;

std::vector<ChunkHashes> hashes_in(const Image& image, std::vector<uint64_t> chunks,
                                   const Buffer& into) {
  image.read(chunks, image.file().size(), into.span());
  return hash_chunks(into.span());
}

page::Digest root_of(const Image& image) {
  ChunkTable table;
  for (const auto& [first, end] : image.data_in({0, chunks_for(image.file().size())})) {
    for (uint64_t chunk = first; chunk < end; ++chunk)
      table.set(chunk, hashes_in(image, {chunk}, Buffer(kChunkBytes))[0].digest);
  }
  return table.root(image.file().size());
}

void copy_all(const Image& from, const Copy& to) {
  const uint64_t size = from.file().size();
  for (uint64_t chunk = 0; chunk < chunks_for(size); ++chunk) {
    const Buffer bytes(kChunkBytes);
    const BlockDigests before = hashes_in(to, {chunk}, bytes)[0].blocks;
    const BlockDigests after = hashes_in(from, {chunk}, bytes)[0].blocks;
    to.write({{{chunk, bytes.span(), before, after}}}, size);
  }
}

class Disks : public testing::Test {
 protected:
  Disks() {
    fs::create_directory(scratch_ / "images");
    domain_.add_local_files()->set_path("/images/base");
    domain_.add_local_files()->set_path("/images/db");
    domain_.mutable_local_files(1)->set_is_written(true);
  }

  Place place(const std::string& name) const {
    return directories_.find("/images/" + name).value();
  }
  Original sparse(const std::string& name, uint64_t size,
                  const std::map<uint64_t, std::string>& data) const {
    const Path path = scratch_.write("images/" + name, "");
    fs::resize_file(path, size);
    for (const auto& [at, text] : data) File::open(path, O_WRONLY).write_at(at, as_bytes(text));
    return Original(place(name));
  }
  std::set<std::string> names() const {
    std::set<std::string> all;
    for (const auto& file : fs::directory_iterator(scratch_ / "images"))
      all.insert(file.path().filename());
    return all;
  }
  void hide() const { scratch_.write("images/" + hidden_name(kMove, domain_, 1), "disk"); }
  Custody custody() const { return {directories_, kMove, domain_}; }

  const Scratch scratch_;
  const Directories directories_{{"/images/"}, scratch_ / ""};
  proto::LibvirtDomain domain_;
};

TEST_F(Disks, NoPathLeadsOutOfTheDirectories) {
  for (const char* path : {"/images", "/images/", "/images2/a", "/images/../a", "/images//a",
                           "images/a", "/images/.gangway-1.old", "/images/.gangway/a"}) {
    EXPECT_THAT([&] { directories_.make(path, {}); }, Fails(Error::kDenied, "disk_directories"))
        << path;
  }
  fs::create_directory_symlink("..", scratch_ / "images/link");
  proto::FileFacts facts;
  facts.add_directories();
  EXPECT_THAT([&] { directories_.make("/images/link/a/b", facts); },
              Fails(Error::kDenied, "owners"));
  facts.add_directories();
  EXPECT_THAT([&] { directories_.make("/images/link/a/b", facts); }, Fails(Error::kDenied, "link"));
  EXPECT_FALSE(exists(scratch_ / "a"));
  for (const char* path : {"/", "images", "", "/a/.."})
    EXPECT_THAT([&] { Directories({path}); }, Fails(Error::kInvalid, "absolute path")) << path;
}

TEST_F(Disks, EachNewDirectoryHasTheModeOfItsOwnOriginal) {
  fs::create_directories(scratch_ / "images/acme/web");
  fs::permissions(scratch_ / "images/acme", fs::perms{0700});
  fs::permissions(scratch_ / "images/acme/web", fs::perms{0755});
  const proto::FileFacts facts = sparse("acme/web/disk", kMiB, {}).facts();
  fs::remove_all(scratch_ / "images/acme");
  directories_.make("/images/acme/web/disk", facts);
  EXPECT_EQ(fs::status(scratch_ / "images/acme").permissions(), fs::perms{0700});
  EXPECT_EQ(fs::status(scratch_ / "images/acme/web").permissions(), fs::perms{0755});
}

TEST_F(Disks, ACopyHasTheContentAndNoBlockOfZerosWhateverItsHintHeld) {
  const uint64_t size = 12 * kMiB + 5;
  const Original original = sparse(
      "db", size, {{10, "first"}, {kMiB, std::string(8 * kMiB, '\0') + "mid"}, {size - 4, "last"}});
  const Hint hint = open_hint(directories_, "/images/copy", ".gangway-1.hint");
  scratch_.write("images/.gangway-1.hint", std::string(size + kMiB, 'x'));
  const Copy copy(hint.file, "copy", original.facts());
  EXPECT_NE(root_of(copy), root_of(original));
  copy_all(original, copy);
  EXPECT_EQ(root_of(copy), root_of(original));
  EXPECT_FALSE(copy.link_to(place("db")));
  ASSERT_TRUE(copy.link_to(place("copy")));
  EXPECT_TRUE(read_file(scratch_ / "images/copy") == read_file(scratch_ / "images/db"));
  EXPECT_LT(copy.allocated_bytes(), kMiB);
}

TEST_F(Disks, TheRootKnowsTheSizeAndWhereEachBlockIs) {
  std::set<std::array<uint8_t, 32>> roots;
  for (const uint64_t at : {uint64_t{0}, kPageSize, kChunkBytes, 16 * kMiB})
    roots.insert(root_of(sparse("a", 32 * kMiB, {{at, "x"}})).bytes);
  roots.insert(root_of(sparse("a", 32 * kMiB + 1, {{0, "x"}})).bytes);
  roots.insert(root_of(sparse("a", 32 * kMiB, {})).bytes);
  roots.insert(root_of(sparse("a", 32 * kMiB, {{kMiB, std::string(kMiB, '\0')}})).bytes);
  EXPECT_EQ(roots.size(), 6);
}

TEST_F(Disks, AFileThatHasGrownIsReadAsItWas) {
  const Original original = sparse("db", kMiB, {{0, "before and after"}});
  const Buffer bytes(kChunkBytes);
  original.read({{0}}, 6, bytes.span());
  EXPECT_EQ(as_text(bytes.span()), "before" + std::string(kChunkBytes - 6, '\0'));
}

TEST(Chunks, ExtentsMayOverlapAndPassTheEnd) {
  constexpr uint64_t kChunk = kChunkBytes;
  EXPECT_THAT(chunks_touched_by({{8 * kChunk, UINT64_MAX},
                                 {kChunk - 1, 2},
                                 {5, 5},
                                 {4 * kChunk, 0},
                                 {5 * kChunk, kChunk},
                                 {20 * kChunk, 1}},
                                9 * kChunk + 1),
              ElementsAre(Range{0, 2}, Range{5, 6}, Range{8, 10}));
  EXPECT_THAT(without({{0, 10}, {12, 20}, {30, 31}}, {{0, 1}, {3, 4}, {9, 14}, {19, 40}}),
              ElementsAre(Range{1, 3}, Range{4, 9}, Range{14, 19}));
}

TEST(Chunks, AProofIsGoodForOneAskerAndOneHolder) {
  const page::Digest digest = page::sha256(as_bytes("some"));
  const std::set proofs{proof_of_digest(digest, "a", "b"), proof_of_digest(digest, "b", "a"),
                        proof_of_digest(digest, "a", "c"), proof_of_digest({}, "a", "b")};
  EXPECT_EQ(proofs.size(), 4);
}

TEST(Chunks, ARootFollowsEveryChange) {
  const page::Digest some = page::sha256(as_bytes("some"));
  ChunkTable table, fresh;
  for (const uint64_t chunk : {3, 4, 255, 256, 900}) table.set(chunk, some);
  const page::Digest first = table.root(kGiB);
  table.erase({4, 256});
  EXPECT_NE(table.root(kGiB), first);
  table.truncate(256 * kChunkBytes + 1);
  EXPECT_EQ(table.at(256), ChunkTable::kUnknown);
  EXPECT_TRUE(table.has_unknown());
  fresh.set(3, some);
  fresh.set(7, some);
  EXPECT_THAT(table.differences_from(fresh), ElementsAre(Range{7, 8}, Range{256, 257}));
  table.set(256, {});
  table.set(7, some);
  EXPECT_FALSE(table.has_unknown());
  EXPECT_EQ(table.root(kGiB), fresh.root(kGiB));
}

TEST_F(Disks, AHintIsReusedOnlyIfNothingElseCanSeeItChange) {
  const std::string name = ".gangway-1.hint";
  const Path path = scratch_ / "images" / name;
  const auto is_reused = [&](const std::function<void()>& meanwhile) {
    fs::remove(path);
    open_hint(directories_, "/images/new/db", name);
    scratch_.write("images/" + name, "earlier");
    meanwhile();
    const Hint hint = open_hint(directories_, "/images/new/db", name);
    return read_file(directories_.on_host(hint.place.path)) == "earlier";
  };
  EXPECT_TRUE(is_reused([] {}));
  EXPECT_FALSE(is_reused([&] { fs::create_hard_link(path, scratch_ / "images/live"); }));
  EXPECT_FALSE(is_reused([&] { fs::permissions(path, fs::perms::all); }));
  File writer;
  EXPECT_FALSE(is_reused([&] { writer = File::open(path, O_WRONLY); }));
  EXPECT_FALSE(is_reused([&] {
    fs::remove(path);
    fs::create_symlink("live", path);
  }));
  EXPECT_EQ(read_file(scratch_ / "images/live"), "earlier");
  EXPECT_TRUE(is_reused([&] { fs::create_directory(scratch_ / "images/new"); }));
}

TEST_F(Disks, NoOtherDomainOrIsolatedTenantFindsAHint) {
  proto::GuestDefinition guest;
  *guest.mutable_libvirt() = domain_;
  std::set<std::string> of_base, of_disk;
  for (const auto& [uuid, tenant] : {std::pair("1", ""), {"2", ""}, {"2", "bank"}}) {
    guest.mutable_libvirt()->set_uuid(uuid);
    guest.set_tenant(tenant);
    guest.set_isolated(!guest.tenant().empty());
    of_base.insert(hint_name("d-1", guest, 0));
    of_disk.insert(hint_name("d-1", guest, 1));
  }
  EXPECT_EQ(of_base.size(), 2);
  EXPECT_EQ(of_disk.size(), 3);
  EXPECT_TRUE(is_hint_of(*of_disk.begin(), "d-1"));
  EXPECT_FALSE(is_hint_of(*of_disk.begin(), "d-2"));
}

TEST_F(Disks, AnAbortedCopyBecomesAPrivateHintUnlessItHasAnotherName) {
  proto::GuestDefinition guest;
  *guest.mutable_libvirt() = domain_;
  const std::string name = hint_name("d-1", guest, 1);
  const Path copy = scratch_ / "images" / hidden_name(kMove, domain_, 1);
  hide();
  fs::permissions(copy, fs::perms::all);
  ::setxattr(copy.c_str(), "user.count", "1", 1, 0);
  custody().mark_torn(place("db"), File::open(copy, O_RDONLY));
  custody().lend_names();
  give_up_as_hints(directories_, "d-1", kMove, guest);
  EXPECT_THAT(names(), ElementsAre(name));
  const Hint hint = open_hint(directories_, "/images/db", name);
  EXPECT_EQ(Image(hint.file, "hint", O_RDONLY).file().size(), 4);
  EXPECT_LT(::getxattr((scratch_ / "images" / name).c_str(), "user.count", nullptr, 0), 0);

  hint.place.remove();
  fs::create_hard_link(scratch_.write("images/live", "disk"), copy);
  give_up_as_hints(directories_, "d-1", kMove, guest);
  EXPECT_THAT(names(), ElementsAre("live"));
}

TEST_F(Disks, OnlyIdleHintsGiveWay) {
  const auto hint = [&](const std::string& name) {
    Hint made = open_hint(directories_, "/images/db", name);
    scratch_.write("images/" + name, std::string(kMiB, 'x'));
    return made;
  };
  const Image own(hint(".gangway-own.hint").file, "own", O_RDONLY);
  const Image busy(hint(".gangway-busy.hint").file, "busy", O_RDWR);
  hint(".gangway-idle.hint");
  hint(".gangway-linked.hint");
  fs::create_hard_link(scratch_ / "images/.gangway-linked.hint", scratch_ / "images/live");
  EXPECT_GE(bytes_in_hints(directories_, own.file()), 4 * kMiB);
  free_room(directories_, own, kLargestFile);
  EXPECT_THAT(names(), ElementsAre(".gangway-busy.hint", ".gangway-linked.hint",
                                   ".gangway-own.hint", "live"));
}

TEST_F(Disks, OnlyTheHostThatGotADiskFindsItsOldCopy) {
  domain_.set_uuid("1");
  hide();
  EXPECT_FALSE(find_old_copy(directories_, "/images/db", "1", "b"));
  custody().give_up(Custody::Fate::kOld, "b");
  EXPECT_TRUE(find_old_copy(directories_, "/images/db", "1", "b"));
  EXPECT_TRUE(find_old_copy(directories_, "/images/removed-folder/db", "1", "b"));
  EXPECT_FALSE(find_old_copy(directories_, "/images/db", "1", "c"));
  EXPECT_FALSE(find_old_copy(directories_, "/images/db", "2", "b"));
  EXPECT_FALSE(find_old_copy(directories_, "/images/other", "1", "b"));
}

TEST_F(Disks, TheNameOfAnOldCopyAloneSaysWhereItsDomainHasGone) {
  const std::string uuid = "4acde58c-705b-5ddd-b9ca-cf24630ee19b",
                    host = "a-b." + std::string(59, 'c');
  const std::string name = "x@y-" + std::string(251, 'z');
  domain_.set_uuid(uuid);
  domain_.mutable_local_files(1)->set_path("/images/" + name);
  scratch_.write("images/" + hidden_name(kMove, domain_, 1), "disk");
  const Path old = custody().give_up(Custody::Fate::kOld, host).at(0).filename();
  // A new file has none of its attributes.
  fs::remove(scratch_ / "images" / old);
  scratch_.write("images/" + old.string(), "disk");
  EXPECT_THAT(find_expired(directories_, 0s),
              ElementsAre(testing::FieldsAre(testing::_, uuid, host)));
  EXPECT_TRUE(find_old_copy(directories_, "/images/" + name, uuid, host));
}

TEST_F(Disks, AnOriginalMustHaveNoWriter) {
  const Original original = sparse("db", kMiB, {});
  const auto check = [&] { original.require_unchanged(place("db")); };
  check();
  void* mapped = ::mmap(nullptr, kMiB, PROT_WRITE, MAP_SHARED,
                        File::open(scratch_ / "images/db", O_RDWR).descriptor(), 0);
  EXPECT_THAT(check, Fails(Error::kConflict, "open for writing"));
  ::munmap(mapped, kMiB);
  check();
  const auto written_at = fs::last_write_time(scratch_ / "images/db");
  fs::last_write_time(scratch_ / "images/db", written_at + 1s);
  EXPECT_THAT(check, Fails(Error::kConflict, "was changed"));
  sparse("other", kMiB, {});
  fs::last_write_time(scratch_ / "images/other", written_at);
  fs::rename(scratch_ / "images/other", scratch_ / "images/db");
  EXPECT_THAT(check, Fails(Error::kConflict, "was changed"));
}

TEST_F(Disks, AWinnerReplacesNoFile) {
  EXPECT_NE(custody().why_missing(), "");
  hide();
  EXPECT_EQ(custody().why_missing(), "");
  const Path strange = scratch_.write("images/db", "strange");
  EXPECT_THAT([&] { custody().claim(); }, Fails(Error::kConflict, "move that away"));
  EXPECT_EQ(read_file(strange), "strange");
  fs::remove(strange);
  custody().claim();
  custody().claim();
  EXPECT_THAT(names(), ElementsAre("db"));
  EXPECT_EQ(read_file(strange), "disk");
}

TEST_F(Disks, ALoserTouchesOnlyWhatItsMoveHasHiddenAndOnlyOldCopiesExpire) {
  scratch_.write("images/db", "another's");
  for (const auto fate : {Custody::Fate::kRemoved, Custody::Fate::kOld, Custody::Fate::kKept}) {
    hide();
    EXPECT_EQ(custody().give_up(fate).size(), fate != Custody::Fate::kRemoved);
    EXPECT_THAT(custody().give_up(fate), IsEmpty());
  }
  hide();
  scratch_.write("images/db.old", "an administrator's");
  const std::string start = ".gangway-0000000000000abc-0-db";
  EXPECT_THAT(find_expired(directories_, 1h), IsEmpty());
  for (const OldCopy& old : find_expired(directories_, 0s)) old.place.remove();
  EXPECT_THAT(names(), ElementsAre(start + ".kept", start + ".moving", "db", "db.old"));
}

TEST_F(Disks, AHiddenOneIsFoundByItsOwnName) {
  scratch_.write("images/.gangway-0000000000000abc-0-other-db.moving", "another");
  EXPECT_FALSE(find_even_if_hidden(scratch_ / "images/db"));
  hide();
  EXPECT_EQ(find_even_if_hidden(scratch_ / "images/db").size(), 4);
  EXPECT_FALSE(find_even_if_hidden(scratch_ / "images/b"));
}

// A destination's copy, as it is when the new QEMU starts.
class LentDisk : public Disks {
 protected:
  LentDisk() {
    hide();
    custody().mark_torn(place("db"),
                        File::open(images_ / hidden_name(kMove, domain_, 1), O_RDONLY));
    custody().lend_names();
  }

  const Path images_ = scratch_ / "images";
};

TEST_F(LentDisk, ATornOneIsNeitherClaimedNorKept) {
  for (int withdrawn = 0; withdrawn < 2; ++withdrawn, custody().take_names_back()) {
    EXPECT_EQ(names().contains("db"), withdrawn == 0);
    EXPECT_THAT([&] { custody().claim(); }, Fails(Error::kConflict, "never completed"));
  }
  custody().lend_names();
  EXPECT_THAT(custody().give_up(Custody::Fate::kKept), IsEmpty());
  EXPECT_THAT(names(), IsEmpty());
}

TEST_F(LentDisk, ATornOneIsFoundWithoutItsMove) {
  scratch_.write("images/other", "disk");
  const std::vector<Torn> found = find_torn(directories_);
  ASSERT_EQ(found.size(), 1);
  EXPECT_EQ(found[0].move, kMove);
  remove_torn(found[0].mark);
  EXPECT_THAT(names(), ElementsAre("other"));
}

TEST_F(LentDisk, AWholeOneEndsWithOneName) {
  custody().take_names_back();
  EXPECT_THAT([&] { custody().mark_whole(2); }, Fails(Error::kConflict, "deleted"));
  custody().mark_whole(1);
  EXPECT_THAT(find_torn(directories_), IsEmpty());
  custody().lend_names();
  EXPECT_EQ(count_own_names(place("db")), 1);
  custody().claim();
  EXPECT_THAT(names(), ElementsAre("db"));
}

TEST_F(LentDisk, OneThatItsOwnerHasDeletedOrReplacedDoesNotComeBack) {
  custody().take_names_back();
  custody().mark_whole(1);
  custody().lend_names();
  fs::rename(scratch_.write("images/new", "current"), images_ / "db");
  EXPECT_THAT(custody().claim(), ElementsAre("/images/.gangway-0000000000000abc-0-db.kept"));
  EXPECT_EQ(read_file(images_ / "db"), "current");
  fs::remove(images_ / "db");
  EXPECT_THAT(custody().claim(), IsEmpty());
  EXPECT_THAT(names(), ElementsAre(testing::EndsWith(".kept")));
}

TEST_F(LentDisk, AFileThatHasTakenItsNameIsLeftAlone) {
  fs::rename(scratch_.write("images/new", "strange"), images_ / "db");
  EXPECT_THAT([&] { custody().lend_names(); }, Fails(Error::kConflict, "was replaced"));
  custody().give_up(Custody::Fate::kRemoved);
  EXPECT_THAT(names(), ElementsAre("db"));
  EXPECT_EQ(read_file(images_ / "db"), "strange");
}

TEST_F(Disks, ASourceHidesOnlyItsOwnFileAndKeepsOneThatIsInDoubt) {
  const File own = File::open(scratch_.write("images/db", "disk"), O_RDONLY);
  const File other = File::open(scratch_.write("other", ""), O_RDONLY);
  EXPECT_THAT([&] { custody().hide(place("db"), other); }, Fails(Error::kConflict, "replaced"));
  custody().hide(place("db"), own);
  custody().keep();
  custody().claim();
  EXPECT_THAT(names(), ElementsAre("db"));
  fs::create_hard_link(scratch_ / "images/db", scratch_ / "images/.gangway-uuid-1-2");
  custody().hide(place("db"), own);
  custody().keep();
  custody().give_up(Custody::Fate::kOld);
  EXPECT_THAT(names(), ElementsAre(testing::EndsWith(".kept")));
}

}  // namespace
}  // namespace gangway::disks
