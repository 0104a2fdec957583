#include <openssl/ssl.h>

#include <sys/resource.h>

#include <thread>

#include "ca/authority.h"
#include "support/scratch.h"

namespace gangway::net {
namespace {

using Role = Identity::Role;

// Who the server takes the client for, or nothing if either refuses the other.
std::optional<Identity> shake_hands(Credentials& client, Credentials& server) {
  const std::shared_ptr<SSL> caller(SSL_new(client.context()), SSL_free);
  const std::shared_ptr<SSL> callee(SSL_new(server.context()), SSL_free);
  BIO *near = nullptr, *far = nullptr;
  BIO_new_bio_pair(&near, 0, &far, 0);
  SSL_set_bio(caller.get(), near, near);
  SSL_set_bio(callee.get(), far, far);
  for (int flight = 0; flight < 3; ++flight) {
    const bool connected = SSL_connect(caller.get()) == 1;
    if (SSL_accept(callee.get()) == 1 && connected) return peer_identity(callee.get());
  }
  tls_error();
  return std::nullopt;
}

class CredentialsTest : public testing::Test {
 protected:
  Credentials issue(const Identity& holder) {
    TlsFiles files = authority_.issue(holder);
    files.revoked = authority_.revocation_list();
    return Credentials(files);
  }
  static void let_files_be_noticed() { std::this_thread::sleep_for(1050ms); }

  Scratch scratch_;
  ca::Authority authority_ = ca::Authority::create(scratch_ / "pki");
  Credentials host_ = issue({"h1", Role::kHost, "r1"});
  Credentials control_ = issue({"c1", Role::kControl});
};

TEST_F(CredentialsTest, PeersLearnNameRoleAndRack) {
  EXPECT_THAT(*shake_hands(host_, control_),
              testing::FieldsAre("h1", Role::kHost, "r1", testing::_, testing::IsEmpty(),
                                 host_.expiry_unix_seconds()));
  EXPECT_EQ(shake_hands(control_, host_)->role, Role::kControl);
}

TEST_F(CredentialsTest, RefusesAnotherAuthoritysCertificate) {
  TlsFiles files = ca::Authority::create(scratch_ / "other").issue({"alice", Role::kAdmin});
  files.authority = host_.files().authority;
  Credentials stranger(files);
  EXPECT_FALSE(shake_hands(stranger, control_));
}

TEST_F(CredentialsTest, RevocationsAtOnceAllReachTheList) {
  const std::vector<std::string> names = {"a", "b", "c", "d", "e", "f", "g", "h"};
  for (const std::string& name : names) issue({name, Role::kAdmin});
  std::vector<std::jthread> revocations;
  for (const std::string& name : names)
    revocations.emplace_back([&] { EXPECT_NO_THROW(authority_.revoke(name)); });
  revocations.clear();
  for (const std::string& name : names) EXPECT_EQ(authority_.revoke(name), 0) << name;
}

TEST_F(CredentialsTest, RevocationReachesOldAndNewConnectionsOfEitherSigner) {
  Credentials other = issue({"h2", Role::kHost, "r1"});
  const Identity host = *shake_hands(host_, other);
  EXPECT_FALSE(other.is_revoked(host));
  EXPECT_EQ(authority_.revoke("h1") + authority_.revoke("c1") + authority_.revoke("h1"), 2);
  let_files_be_noticed();
  EXPECT_TRUE(other.is_revoked(host));
  EXPECT_FALSE(shake_hands(host_, other));
  EXPECT_FALSE(shake_hands(other, control_));
  EXPECT_TRUE(shake_hands(other, other));
}

TEST_F(CredentialsTest, ARevocationKeepsThoseOfAnAppendedAuthority) {
  const ca::Authority next = ca::Authority::create(scratch_ / "next");
  const Credentials leaver(next.issue({"eve", Role::kAdmin}));
  next.revoke("eve");
  const std::string both =
      read_file(authority_.revocation_list()) + read_file(next.revocation_list());
  scratch_.write("pki/revoked.pem", both);
  authority_.revoke("c1");
  Credentials host(host_.files());
  EXPECT_TRUE(host.is_revoked(control_.identity()));
  EXPECT_TRUE(host.is_revoked(leaver.identity()));

  scratch_.write("pki/revoked.pem", both.substr(0, both.size() - 40));
  EXPECT_THROW(Credentials{host_.files()}, Error);
  EXPECT_THROW(authority_.revoke("c1"), Error);
}

TEST_F(CredentialsTest, RotationNeedsNoRestart) {
  const Identity before = *shake_hands(host_, control_);
  authority_.issue({"h1", Role::kHost, "r1"});
  EXPECT_EQ(authority_.revoke("h1", ca::Authority::Which::kSuperseded), 1);
  let_files_be_noticed();
  EXPECT_TRUE(control_.is_revoked(before));
  EXPECT_TRUE(shake_hands(host_, control_));
}

TEST_F(CredentialsTest, AnOpenConnectionKnowsTheIntermediatesThatCanRevokeIt) {
  EXPECT_THAT(shake_hands(control_, host_)->intermediates, testing::SizeIs(1));
}

// Or to revoke the old intermediate would make every coordinator take itself for revoked.
TEST_F(CredentialsTest, AHolderKnowsTheIntermediatesOfItsRenewedCertificate) {
  const ca::Authority next = ca::Authority::create(scratch_ / "next");
  const TlsFiles renewed = next.issue({"c1", Role::kControl}), own = control_.files();
  replace_file(own.authority, read_file(renewed.authority));
  replace_file(own.certificate, read_file(renewed.certificate));
  replace_file(own.key, read_file(renewed.key));
  let_files_be_noticed();
  control_.follow_files();
  EXPECT_EQ(control_.identity().intermediates, Credentials(renewed).identity().intermediates);
}

TEST_F(CredentialsTest, AnIssueThatHasFailedSupersedesNothing) {
  constexpr auto kSuperseded = ca::Authority::Which::kSuperseded;
  create_directory(scratch_ / "pki/h1.key.new");
  EXPECT_THROW(authority_.issue({"h1", Role::kHost, "r1"}), Error);
  EXPECT_THROW(authority_.revoke("h1", kSuperseded), Error);
  remove(scratch_ / "pki/h1.key.new");
  authority_.issue({"h1", Role::kControl});
  authority_.revoke("h1", kSuperseded);
  let_files_be_noticed();
  EXPECT_TRUE(shake_hands(host_, control_));
}

TEST_F(CredentialsTest, BadFilesLeaveTheOldOnesInForce) {
  authority_.revoke("c1");
  let_files_be_noticed();
  ASSERT_TRUE(host_.is_revoked(control_.identity()));
  scratch_.write("pki/revoked.pem", "half a li");
  authority_.issue({"h1", Role::kAdmin});
  for (int look = 0; look < 2; ++look) {
    let_files_be_noticed();
    EXPECT_TRUE(host_.is_revoked(control_.identity()));
    EXPECT_EQ(shake_hands(host_, host_)->role, Role::kHost);
  }
}

#if !__has_feature(undefined_behavior_sanitizer)  // its check of a virtual call opens a pipe
TEST_F(CredentialsTest, AListThatCouldNotBeOpenedIsTriedAgain) {
  authority_.revoke("c1");
  let_files_be_noticed();
  rlimit usual{};
  ASSERT_EQ(getrlimit(RLIMIT_NOFILE, &usual), 0);
  const rlimit none{0, usual.rlim_max};
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &none), 0);
  EXPECT_FALSE(host_.is_revoked(control_.identity()));
  ASSERT_EQ(setrlimit(RLIMIT_NOFILE, &usual), 0);
  let_files_be_noticed();
  EXPECT_TRUE(host_.is_revoked(control_.identity()));
}
#endif

TEST_F(CredentialsTest, HalfALineHidesNoCertificateFromARevocation) {
  const auto issued = [&] { return read_file(scratch_ / "pki/issued.txt"); };
  scratch_.write("pki/issued.txt", "0123456789abcdef bo" + issued() + "01234567");
  issue({"h1", Role::kHost, "r1"});
  EXPECT_EQ(authority_.revoke("h1"), 2);
  scratch_.write("pki/issued.txt", "0123 c1\r\n" + issued());
  EXPECT_THAT([&] { authority_.revoke("c1"); }, Fails(Error::kCorrupt, "line 1 of"));
}

TEST_F(CredentialsTest, TheAuthorityGuardsItsOwnFiles) {
  EXPECT_THAT([&] { ca::Authority::create(scratch_ / "pki"); }, Fails(Error::kConflict, "already"));
  for (const char* name : {"ca", "control-ca", "revoked", "../x", ""}) {
    EXPECT_THAT([&] { authority_.issue({name, Role::kViewer}); }, Fails(Error::kInvalid, name));
  }
}

TEST_F(CredentialsTest, AnAuthorityWhoseKeysAreKeptElsewhereIsNotReplaced) {
  const Path pki = scratch_ / "pki";
  for (const char* key : {"control-ca.key", "ca.key"}) {
    std::filesystem::remove(pki / key);
    EXPECT_THAT([&] { ca::Authority{pki}; },
                Fails(Error::kInvalid, std::string("lacks its ") + key));
    EXPECT_THAT([&] { ca::Authority::create(pki); }, Fails(Error::kConflict, "already"));
  }
}

}  // namespace
}  // namespace gangway::net
