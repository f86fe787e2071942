"""The SeaweedFS server that Graft and Litestream use as their object storage."""

import contextlib
import itertools
import json
import os
import pathlib

import boto3

from link import SERVER_ADDRESS
from processes import start_server

# SeaweedFS names Unix sockets in /tmp after its ports, so concurrent runs need different ones.
PORT = 2000 + os.getpid() % 1500 * 4
ENDPOINT = f"http://{SERVER_ADDRESS}:{PORT}"
ENVIRONMENT = {
    "AWS_ACCESS_KEY_ID": "benchmark",
    "AWS_SECRET_ACCESS_KEY": "benchmark-secret",
    "AWS_REGION": "us-east-1",
    "AWS_DEFAULT_REGION": "us-east-1",
    "AWS_EC2_METADATA_DISABLED": "true",
}

bucket_indexes = itertools.count()


def start_s3(stack: contextlib.ExitStack, directory: pathlib.Path) -> None:
    key = {
        "accessKey": ENVIRONMENT["AWS_ACCESS_KEY_ID"],
        "secretKey": ENVIRONMENT["AWS_SECRET_ACCESS_KEY"],
    }
    identity = {"name": "benchmark", "credentials": [key], "actions": ["Admin"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    flags = (
        f"-dir=. -ip={SERVER_ADDRESS} -master.telemetry=false -master.volumeSizeLimitMB=1024 "
        f"-volume.max=400 -s3 -s3.port={PORT} -s3.port.iceberg=0 -s3.iam=false "
        f"-s3.config=s3.json -master.port={PORT + 1} -volume.port={PORT + 2} "
        f"-filer.port={PORT + 3}"
    )
    start_server(stack, ["weed", "server", *flags.split()], directory, PORT)


def create_bucket() -> str:
    name = f"bucket{next(bucket_indexes)}"
    boto3.session.Session().client("s3", endpoint_url=ENDPOINT).create_bucket(Bucket=name)
    return name
