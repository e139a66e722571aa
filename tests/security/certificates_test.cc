// Issuing and loading certificates.
#include <gmock/gmock.h>

#include "security/authority.h"
#include "tests/support/scratch.h"

namespace baton::security {
namespace {

namespace fs = std::filesystem;
using ::testing::HasSubstr;
using ::testing::ThrowsMessage;

class CertificatesTest : public ::testing::Test {
 protected:
  fs::path issue(Role role, const std::string& name) {
    issue_certificates(scratch_.path(), role, {name});
    return directory_of(scratch_.path(), {role, name});
  }

  testing::Scratch scratch_;
};

TEST_F(CertificatesTest, CarryTheRoleAndTheName) {
  EXPECT_EQ(to_string(load_certificates(issue(Role::kStoreClient, "c1")).identity), "store-client:c1");
}

TEST_F(CertificatesTest, KeysArePrivateToTheirOwner) {
  for (const fs::path& key : {issue(Role::kHost, "a") / kKeyFile, scratch_.path() / "authorities/cluster.key"}) {
    EXPECT_EQ(fs::status(key).permissions(), fs::perms::owner_read | fs::perms::owner_write);
  }
}

TEST_F(CertificatesTest, TheStoreHasAnAuthorityOfItsOwn) {
  const auto authority_of = [&](Role role) { return load_certificates(issue(role, "a")).authority; };
  EXPECT_EQ(authority_of(Role::kHost), authority_of(Role::kViewer));
  EXPECT_EQ(authority_of(Role::kStore), authority_of(Role::kStoreClient));
  EXPECT_NE(authority_of(Role::kStore), authority_of(Role::kController));
}

TEST_F(CertificatesTest, ANameThatCouldForgeARoleOrAPathIsRefused) {
  for (const char* name : {"a,OU=operator", "../a", ""}) {
    EXPECT_THAT([&] { issue(Role::kViewer, name); }, ThrowsMessage<std::runtime_error>(HasSubstr("not a valid name")));
  }
}

TEST_F(CertificatesTest, AnotherCertificatesKeyIsReported) {
  const fs::path directory = issue(Role::kHost, "a");
  fs::rename(issue(Role::kHost, "b") / kKeyFile, directory / kKeyFile);
  EXPECT_THAT([&] { load_certificates(directory); }, ThrowsMessage<std::runtime_error>(HasSubstr("match the key")));
}

TEST_F(CertificatesTest, ACertificateThatFollowsItsKeyWithinOneTickOfTheClockIsANewEdition) {
  const fs::path directory = issue(Role::kHost, "a");
  const fs::path next = issue(Role::kHost, "b");
  const auto tick = fs::last_write_time(next / kCertificateFile);
  fs::last_write_time(next / kKeyFile, tick);
  fs::last_write_time(directory / kCertificateFile, tick);
  fs::rename(next / kKeyFile, directory / kKeyFile);
  const Edition half_replaced = edition_of(directory);
  EXPECT_EQ(edition_of(directory), half_replaced);
  fs::rename(next / kCertificateFile, directory / kCertificateFile);
  EXPECT_NE(edition_of(directory), half_replaced);
}

}  // namespace
}  // namespace baton::security
