// When a link must end for its peer's certificate, and when it may stay a little longer.
#include "transport/tcp/wire/link_certificates.h"

#include <gmock/gmock.h>

#include "security/authority.h"
#include "tests/support/scratch.h"

namespace baton::transport {
namespace {

using security::Role;
using ::testing::HasSubstr;

class LinkCertificatesTest : public ::testing::Test {
 protected:
  void SetUp() override {
    ASSERT_EQ(link_.add(&trust_, peer_), "");
    turn_.mutable_turn();
  }

  std::filesystem::path issue_own(const std::string& authority) const {
    const auto issued = security::Authority::open(scratch_.path() / authority, Role::kHost).issue({Role::kHost, "a"});
    security::save_certificates(scratch_.path() / "own", issued);
    return scratch_.path() / "own";
  }

  testing::Scratch scratch_;
  security::Trust trust_{issue_own("old")};
  const std::string peer_ =
      security::Authority::open(scratch_.path() / "old", Role::kHost).issue({Role::kHost, "b"}).certificate;
  LinkCertificates link_;
  peer::Frame turn_;
  const Time start_ = Time::clock::now();
};

TEST_F(LinkCertificatesTest, ANewCertificateEndsNoLinkButANewAuthorityDoes) {
  issue_own("old");
  trust_.refresh();
  EXPECT_EQ(link_.reason_to_end(start_, &trust_), "");
  issue_own("new");
  trust_.refresh();
  EXPECT_THAT(link_.reason_to_end(start_, &trust_), HasSubstr("no longer trusted"));
  // Its handshake may have come just before the change.
  EXPECT_THAT(LinkCertificates{}.add(&trust_, peer_), HasSubstr("no longer trusted"));
}

TEST_F(LinkCertificatesTest, AHandoverThatIsUnderWayMayFinish) {
  link_.on_frame(start_, turn_);
  trust_.set_revoked({"host:b"});
  EXPECT_EQ(link_.reason_to_end(start_ + 300ms, &trust_), "");
  EXPECT_THAT(link_.reason_to_end(start_ + 2s, &trust_), HasSubstr("revoked"));
}

TEST_F(LinkCertificatesTest, APeerCannotKeepItsLinkByAlwaysSeemingToBeInAHandover) {
  trust_.set_revoked({"host:b"});
  for (Time now = start_; now <= start_ + 5s; now += 1s) {
    link_.on_frame(now, turn_);
    EXPECT_EQ(link_.reason_to_end(now, &trust_).empty(), now < start_ + 5s);
  }
}

}  // namespace
}  // namespace baton::transport
