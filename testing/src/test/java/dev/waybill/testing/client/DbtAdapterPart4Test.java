package dev.waybill.testing.client;

class DbtAdapterPart4Test extends DbtAdapterPart {
  DbtAdapterPart4Test() {
    super(4);
  }
}
