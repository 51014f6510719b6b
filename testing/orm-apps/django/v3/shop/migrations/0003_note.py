from django.db import migrations, models


class Migration(migrations.Migration):

    dependencies = [
        ("shop", "0002_cents"),
    ]

    operations = [
        migrations.RemoveConstraint(
            model_name="order",
            name="positive_cents",
        ),
        migrations.AddField(
            model_name="order",
            name="note",
            field=models.CharField(max_length=255, null=True),
        ),
        migrations.AlterField(
            model_name="order",
            name="customer_name",
            field=models.CharField(max_length=200),
        ),
    ]
